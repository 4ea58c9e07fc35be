"""An app returns from main() while its client joins over https, or while a thread of the app is in
cuckoo_upload_spool, as the guide's background task is.

Right: the process exits with the app's status. Control: the app destroys the client first.
Needs cc and openssl.
"""

import collections
import subprocess

import api_support
import client_app
import stage

RUN_COUNT = 100
APP_SOURCE = r"""
#include <cuckoo/cuckoo.h>
#include <pthread.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>
static CuckooConfig config;
static void* upload_spool(void* spool_directory) {
  cuckoo_upload_spool(&config, spool_directory, 5000, NULL);
  return NULL;
}
/* Usage: app MODE DELAY_US SPOOL_DIRECTORY TICKET URL CA_FILE */
int main(int argc, char** argv) {
  config = (CuckooConfig){(const char**)argv + 5, 1, argv[4], argv[6]};
  CuckooClient* client = NULL;
  pthread_t thread;
  if (strcmp(argv[1], "upload") == 0) pthread_create(&thread, NULL, upload_spool, argv[3]);
  else if (cuckoo_create_client(&config, &client) != CUCKOO_OK) return 1;
  usleep(atoi(argv[2]));
  if (strcmp(argv[1], "destroy") == 0) cuckoo_destroy_client(client);
  return 0;
}
"""


def check_case(cluster):
    app_path, key_path, certificate_path, spool_directory = (
        cluster.directory / name for name in ("app", "key.pem", "certificate.pem", "spool")
    )
    library_path = min(cluster.prefix.glob("lib*/**/libcuckoo.so"))
    subprocess.run(
        ["cc", "-o", app_path, f"-I{cluster.prefix}/include", "-xc", "-", "-xnone", library_path,
         f"-Wl,-rpath,{library_path.parent}"], input=APP_SOURCE, text=True, check=True)
    subprocess.run(
        ["openssl", "req", "-x509", "-newkey", "rsa:2048", "-nodes", "-subj", "/CN=test",
         "-addext", "subjectAltName=IP:127.0.0.1", "-keyout", key_path, "-out", certificate_path],
        capture_output=True, check=True)
    client_app.fill_spool(cluster, spool_directory, 4)
    api_support.stop_process(api_support.find_node_pid(cluster, "coordinator-1"))
    node = api_support.start_node(
        cluster, "coordinator-1", "--tls-cert-file", certificate_path, "--tls-key-file", key_path)
    stage.wait_until(
        lambda: any(entry.get("pid") == node.pid for entry in cluster.list_nodes()), 30, "restart")
    url = "https://" + api_support.read_node_config(cluster, "coordinator-1")["api_listen"]
    ticket = cluster.create_room().create_ticket("singer")

    def count_statuses(mode, first_delay_us, run_count):
        return dict(collections.Counter(
            subprocess.run(
                [app_path, mode, str(first_delay_us + 30_000 * index // run_count),
                 spool_directory, ticket, url, certificate_path],
                capture_output=True, timeout=30, cwd=cluster.directory).returncode
            for index in range(run_count)))

    control = count_statuses("destroy", 0, 30)
    joining = count_statuses("join", 0, RUN_COUNT)
    uploading = count_statuses("upload", 120_000, RUN_COUNT)
    return stage.Verdict(
        set(joining | uploading) == {0},
        f"runs by exit status: joining {joining}, uploading {uploading}, control {control}",
        set(control) == {0},
    )


if __name__ == "__main__":
    stage.run_case(check_case, 19200, uses_proxy=True)
