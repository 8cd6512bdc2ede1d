// A library for LD_PRELOAD. It delays fsync and fdatasync by the milliseconds in the file at SYNC_DELAY_PATH.
#include <stdio.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>

static int sync_file(long call, int descriptor) {
  int delay_millis = 0;
  FILE *file = fopen(getenv("SYNC_DELAY_PATH"), "re");
  if (file) {
    int field_count = fscanf(file, "%d", &delay_millis);
    fclose(file);
    if (field_count == 1 && delay_millis > 0) usleep(1000 * delay_millis);
  }
  return syscall(call, descriptor);
}

int fsync(int descriptor) { return sync_file(SYS_fsync, descriptor); }

int fdatasync(int descriptor) { return sync_file(SYS_fdatasync, descriptor); }
