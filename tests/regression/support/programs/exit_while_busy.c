/* Returns from main() while libcuckoo joins a room or uploads a spool.
 * Usage: exit_while_busy join|upload DELAY_US SPOOL_DIRECTORY TICKET URL CA_FILE */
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

int main(int argc, char** argv) {
  config = (CuckooConfig){(const char**)argv + 5, 1, argv[4], argv[6]};
  CuckooClient* client = NULL;
  pthread_t thread;
  if (strcmp(argv[1], "upload") == 0) {
    pthread_create(&thread, NULL, upload_spool, argv[3]);
  } else if (cuckoo_create_client(&config, &client) != CUCKOO_OK) {
    return 1;
  }
  usleep(atoi(argv[2]));
  return 0;
}
