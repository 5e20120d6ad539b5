/* Preloaded, it stands in for the system's resolver, and never asks a name server.
 *
 * The file NAMES/HOST holds a delay in milliseconds, then the host's addresses. A host with no file is
 * unknown. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <netdb.h>
#include <poll.h>
#include <stdio.h>
#include <stdlib.h>

typedef int lookup(const char *, const char *, const struct addrinfo *, struct addrinfo **);

int getaddrinfo(const char *host, const char *service, const struct addrinfo *given, struct addrinfo **found) {
    lookup *real = (lookup *)dlsym(RTLD_NEXT, "getaddrinfo");
    struct addrinfo hints = {.ai_flags = AI_NUMERICHOST, .ai_socktype = SOCK_STREAM}, **end = found;
    char text[4096];
    int delay_ms = 0;
    snprintf(text, sizeof text, "%s/%s", getenv("NAMES"), host);
    FILE *file = fopen(text, "r");
    if (!file) return real(host, service, &hints, found);

    *found = NULL;
    if (fscanf(file, "%d", &delay_ms) == 1)
        while (fscanf(file, "%63s", text) == 1 && real(text, service, &hints, end) == 0) end = &(*end)->ai_next;
    fclose(file);
    poll(NULL, 0, delay_ms);
    return *found ? 0 : EAI_AGAIN;
}
