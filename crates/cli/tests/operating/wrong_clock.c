/* Preloaded, it sets the time of day back by fifty years for as long as the file WRONG_CLOCK exists. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <stdlib.h>
#include <time.h>
#include <unistd.h>

int clock_gettime(clockid_t clock, struct timespec *time) {
    static int (*real)(clockid_t, struct timespec *);
    if (!real) real = dlsym(RTLD_NEXT, "clock_gettime");
    int failed = real(clock, time);
    if (clock == CLOCK_REALTIME && access(getenv("WRONG_CLOCK"), F_OK) == 0) time->tv_sec -= 50L * 365 * 86400;
    return failed;
}
