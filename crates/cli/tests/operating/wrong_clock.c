/* Preloaded, it adds WRONG_CLOCK_SECONDS to the time of day for as long as the file WRONG_CLOCK exists.
   By default it sets the time back by fifty years. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <stdlib.h>
#include <time.h>
#include <unistd.h>

int clock_gettime(clockid_t clock, struct timespec *time) {
    static int (*real)(clockid_t, struct timespec *);
    if (!real) real = dlsym(RTLD_NEXT, "clock_gettime");
    int failed = real(clock, time);
    const char *seconds = getenv("WRONG_CLOCK_SECONDS");
    long ahead = seconds ? atol(seconds) : -50L * 365 * 86400;
    if (clock == CLOCK_REALTIME && access(getenv("WRONG_CLOCK"), F_OK) == 0) time->tv_sec += ahead;
    return failed;
}
