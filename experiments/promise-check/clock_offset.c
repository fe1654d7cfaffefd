// Preloaded into a wallet replica, adds CLOCK_OFFSET_SECONDS to its wall clock. libfaketime takes a lock on every clock read.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <stdlib.h>
#include <time.h>

static int (*read_real_clock)(clockid_t, struct timespec *);
static long offset_seconds;

int clock_gettime(clockid_t clock_id, struct timespec *result) {
    if (!read_real_clock) {
        offset_seconds = atol(getenv("CLOCK_OFFSET_SECONDS"));
        read_real_clock = dlsym(RTLD_NEXT, "clock_gettime");
    }
    int status = read_real_clock(clock_id, result);
    if (status == 0 && clock_id == CLOCK_REALTIME) result->tv_sec += offset_seconds;
    return status;
}
