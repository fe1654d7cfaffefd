// A server that only reads and writes, which is the limit for a worker. It prints its CPU time per request when its connections end.
// Usage: socket_variants PORT ROUND_MICROS FLAGS, with t for timestamps, c for Reno, u for io_uring, s for io_uring sends only
// The last two need -DWITH_IO_URING -luring.
#define _GNU_SOURCE
#include <arpa/inet.h>
#ifdef WITH_IO_URING
#include <liburing.h>
#endif
#include <netinet/tcp.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/epoll.h>
#include <time.h>
#include <unistd.h>

enum { MAX_EVENTS = 256, BUFFER_BYTES = 4096 };
static char buffers[MAX_EVENTS][BUFFER_BYTES], controls[MAX_EVENTS][32], response[1024];

static long get_nanos(int clock) {
    struct timespec now;
    clock_gettime(clock, &now);
    return now.tv_sec * 1000000000L + now.tv_nsec;
}

int main(int argument_count, char **arguments) {
    long round_nanos = atol(arguments[2]) * 1000, request_count = 0, round_count = 0, start_nanos = 0;
    int has_timestamps = !!strchr(arguments[3], 't'), has_ring_reads = !!strchr(arguments[3], 'u');
    int has_ring_sends = has_ring_reads || strchr(arguments[3], 's');
    int length = sprintf(response, "HTTP/1.1 200 OK\r\nContent-Length: 500\r\n\r\n%500s", "");
    int listener = socket(AF_INET, SOCK_STREAM, 0), poller = epoll_create1(0), one = 1;
    setsockopt(listener, SOL_SOCKET, SO_REUSEADDR, &one, sizeof one);
    setsockopt(listener, IPPROTO_TCP, TCP_NODELAY, &one, sizeof one);
    if (has_timestamps) setsockopt(listener, SOL_SOCKET, SO_TIMESTAMPNS, &one, sizeof one);
    if (strchr(arguments[3], 'c')) setsockopt(listener, IPPROTO_TCP, TCP_CONGESTION, "reno", 4);
    struct sockaddr_in address = {AF_INET, htons(atoi(arguments[1])), {htonl(INADDR_LOOPBACK)}};
    if (bind(listener, (void *) &address, sizeof address) || listen(listener, 4096)) return perror("bind"), 1;
    epoll_ctl(poller, EPOLL_CTL_ADD, listener, &(struct epoll_event) {EPOLLIN, {.fd = listener}});
#ifdef WITH_IO_URING
    struct io_uring ring;
    if (has_ring_sends && io_uring_queue_init(MAX_EVENTS, &ring, IORING_SETUP_SINGLE_ISSUER | IORING_SETUP_DEFER_TASKRUN)) return puts("no io_uring"), 1;
#endif
    for (;;) {
        struct epoll_event events[MAX_EVENTS];
        struct iovec vectors[MAX_EVENTS];
        struct msghdr messages[MAX_EVENTS];
        int event_count = epoll_wait(poller, events, MAX_EVENTS, -1), count = 0, has_ended = 0;
        long round_start_nanos = get_nanos(CLOCK_MONOTONIC);
        for (int index = 0; index < event_count; index++) {
            if (events[index].data.fd == listener) {
                int descriptor = accept(listener, NULL, NULL);
                epoll_ctl(poller, EPOLL_CTL_ADD, descriptor, &(struct epoll_event) {EPOLLIN | EPOLLET | EPOLLRDHUP, {.fd = descriptor}});
                start_nanos = get_nanos(CLOCK_PROCESS_CPUTIME_ID), round_count = 0;
                continue;
            }
            has_ended |= events[index].events & EPOLLRDHUP;
            vectors[count] = (struct iovec) {buffers[has_ring_reads ? count : 0], BUFFER_BYTES};
            messages[count] = (struct msghdr) {0, 0, &vectors[count], 1, controls[count], 32};
            int descriptor = events[count].data.fd = events[index].data.fd;
#ifdef WITH_IO_URING
            if (has_ring_reads) io_uring_prep_recvmsg(io_uring_get_sqe(&ring), descriptor, &messages[count], MSG_DONTWAIT);
            else
#endif
            if (has_timestamps) recvmsg(descriptor, &messages[count], MSG_DONTWAIT);
            else recv(descriptor, buffers[0], BUFFER_BYTES, MSG_DONTWAIT);
            count++;
        }
        if (has_ended) break;
#ifdef WITH_IO_URING
        if (has_ring_reads && count) io_uring_submit_and_wait(&ring, count), io_uring_cq_advance(&ring, count);
        for (int index = 0; has_ring_sends && index < count; index++) io_uring_prep_send(io_uring_get_sqe(&ring), events[index].data.fd, response, length, MSG_DONTWAIT);
        if (has_ring_sends && count) io_uring_submit_and_wait(&ring, count), io_uring_cq_advance(&ring, count);
#endif
        for (int index = 0; !has_ring_sends && index < count; index++) send(events[index].data.fd, response, length, MSG_DONTWAIT);
        request_count += count, round_count++;
        long remaining_nanos = round_start_nanos + round_nanos - get_nanos(CLOCK_MONOTONIC);
        if (count && remaining_nanos > 0) nanosleep(&(struct timespec) {0, remaining_nanos}, NULL);
    }
    printf("cpu_micros=%.2f requests_per_round=%.1f\n", (get_nanos(CLOCK_PROCESS_CPUTIME_ID) - start_nanos) / 1e3 / request_count, 1.0 * request_count / round_count);
}
