"""An app uses OpenSSL, loads libcuckoo with dlopen, and is uploading its spool while it exits.

An exit handler stands for a thread of the app that runs after OpenSSL's cleanup.
Right: the process exits with the app's status. Control: the app does not use OpenSSL first.
"""

import subprocess
import sys
import tempfile
from pathlib import Path

APP_SOURCE = r"""
#include <cuckoo/cuckoo.h>
#include <dlfcn.h>
#include <openssl/ssl.h>
#include <stdlib.h>
static __typeof__(cuckoo_upload_spool)* upload_spool;
static void upload_empty_spool(void) {
  const char* coordinator = "https://127.0.0.1:19200";
  upload_spool(&(CuckooConfig){&coordinator, 1, "", "ca.pem"}, "spool", 1000, NULL);
}
/* Usage: app LIBRARY_PATH [openssl] */
int main(int argc, char** argv) {
  atexit(upload_empty_spool);
  if (argc > 2) OPENSSL_init_ssl(0, NULL);
  upload_spool = dlsym(dlopen(argv[1], RTLD_NOW), "cuckoo_upload_spool");
  return 0;
}
"""


def main():
    prefix = Path(sys.argv[1]).resolve()
    library_path = min(prefix.glob("lib*/**/libcuckoo.so"))
    with tempfile.TemporaryDirectory() as directory:
        command = ["cc", "-o", "app", f"-I{prefix}/include", "-xc", "-", "-lssl"]
        subprocess.run(command, input=APP_SOURCE, text=True, check=True, cwd=directory)
        control, case = (
            subprocess.run(["./app", library_path, *arguments], cwd=directory).returncode
            for arguments in ([], ["openssl"])
        )
    label = "CONTROL FAILED" if control != 0 else "PASS" if case == 0 else "FAIL"
    print(f"{label}: the exit status is {case} (control: {control})")
    sys.exit(label != "PASS")


if __name__ == "__main__":
    main()
