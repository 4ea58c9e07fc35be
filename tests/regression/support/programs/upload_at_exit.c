/* Loads libcuckoo with dlopen, and uploads an empty spool in an exit handler. That stands for a
 * thread of the app which runs after OpenSSL's cleanup.
 * Usage: upload_at_exit LIBRARY_PATH [uses_openssl] */
#include <cuckoo/cuckoo.h>
#include <dlfcn.h>
#include <openssl/ssl.h>
#include <stdlib.h>

static __typeof__(cuckoo_upload_spool)* upload_spool;

static void upload_empty_spool(void) {
  const char* coordinator = "https://127.0.0.1:27099";
  upload_spool(&(CuckooConfig){&coordinator, 1, "", "ca.pem"}, "spool", 1000, NULL);
}

int main(int argc, char** argv) {
  atexit(upload_empty_spool);
  if (argc > 2) OPENSSL_init_ssl(0, NULL);
  upload_spool = dlsym(dlopen(argv[1], RTLD_NOW), "cuckoo_upload_spool");
  return 0;
}
