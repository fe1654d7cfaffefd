// An open-loop HTTP/1.1 client that is cheap enough to overload a gateway from one or two CPUs. It uses its connections
// in turn, and measures from the intended send time. It checks no bid: use saltmarsh load and verify for that.
// Usage: client PORT[,PORT...] TOKEN REQUESTS_FILE RATE SECONDS CONNECTION_COUNT THREAD_COUNT
// With CLIENT_ROUND_MICROS set, it polls at that interval, so that the server's sends do not pay for its wake-ups.
#define _GNU_SOURCE
#include <arpa/inet.h>
#include <math.h>
#include <netinet/tcp.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/epoll.h>
#include <time.h>
#include <unistd.h>

enum { BUCKET_NANOS = 50000, BUCKET_COUNT = 40000, MAX_REQUESTS = 1000000, MAX_THREADS = 32 };
enum { GOOD, BID, OVERLOAD, TIMEOUT, OTHER, COUNTER_COUNT };
struct connection { int descriptor, remaining_bytes, kind; long intended_nanos; };
struct thread { pthread_t id; int index; long cpu_nanos, counters[COUNTER_COUNT], buckets[BUCKET_COUNT]; };

static char *requests[MAX_REQUESTS];
static int request_lengths[MAX_REQUESTS], request_count, ports[MAX_THREADS], port_count, connection_count, thread_count;
static double rate, seconds;
static long round_nanos;
static pthread_barrier_t barrier;

static long get_nanos(void) {
    struct timespec now;
    clock_gettime(CLOCK_MONOTONIC, &now);
    return now.tv_sec * 1000000000L + now.tv_nsec;
}

// Returns whether the response is complete. Its head must arrive in one read.
static int read_response(struct connection *connection) {
    char buffer[65536];
    int length = recv(connection->descriptor, buffer, sizeof buffer - 1, 0);
    if (length <= 0) { perror("recv"); exit(1); }
    if (connection->remaining_bytes == 0) {
        buffer[length] = 0;
        char *content_length = buffer[11] == '0' ? strstr(buffer, "Content-Length: ") : NULL;
        char *reason = content_length ? NULL : strstr(buffer, "Reason: ");
        connection->remaining_bytes = strstr(buffer, "\r\n\r\n") + 4 - buffer + (content_length ? atoi(content_length + 16) : 0);
        connection->kind = !strncmp(buffer + 9, "200", 3) ? BID : !reason ? OTHER
            : reason[8] == 'n' ? GOOD : reason[8] == 'o' ? OVERLOAD : reason[9] == 'i' ? TIMEOUT : OTHER;
    }
    return (connection->remaining_bytes -= length) == 0;
}

static void *run_thread(void *argument) {
    struct thread *thread = argument;
    int count = connection_count / thread_count, poller = epoll_create1(0), head = 0, event_count = 0, idle_count = count;
    struct connection *connections = calloc(count, sizeof *connections), **idle = calloc(count, sizeof *idle);
    for (int index = 0, one = 1; index < count; index++) {
        struct sockaddr_in address = {AF_INET, htons(ports[index % port_count]), {htonl(INADDR_LOOPBACK)}};
        int descriptor = connections[index].descriptor = socket(AF_INET, SOCK_STREAM, 0);
        if (connect(descriptor, (void *) &address, sizeof address)) { perror("connect"); exit(1); }
        setsockopt(descriptor, IPPROTO_TCP, TCP_NODELAY, &one, sizeof one);
        epoll_ctl(poller, EPOLL_CTL_ADD, descriptor, &(struct epoll_event) {EPOLLIN, {.ptr = idle[index] = &connections[index]}});
    }
    usleep(300000);
    pthread_barrier_wait(&barrier);
    unsigned seed = get_nanos();
    long next_nanos = get_nanos(), end_nanos = next_nanos + seconds * 1e9, request_index = rand_r(&seed);
    while ((next_nanos < end_nanos && get_nanos() < end_nanos + 1000000000L) || idle_count < count) {
        long now = get_nanos();
        for (int sent = 0; sent < 32 && next_nanos <= now && next_nanos < end_nanos && idle_count > 0; sent++, idle_count--) {
            struct connection *connection = idle[head];
            head = (head + 1) % count;
            int index = request_index++ % request_count;
            connection->intended_nanos = next_nanos;
            if (send(connection->descriptor, requests[index], request_lengths[index], 0) < 0) { perror("send"); exit(1); }
            next_nanos += -log((rand_r(&seed) + 1.0) / (RAND_MAX + 1.0)) * 1e9 * thread_count / rate;
        }
        if (now > end_nanos + 1000000000L) next_nanos = end_nanos;
        long wait_nanos = idle_count == 0 || next_nanos >= end_nanos ? 1000000 : next_nanos - get_nanos();
        if (round_nanos && wait_nanos > 0 && event_count < 64) nanosleep(&(struct timespec) {0, round_nanos}, NULL);
        if (round_nanos) wait_nanos = 0;
        struct epoll_event events[64];
        event_count = epoll_pwait2(poller, events, 64, &(struct timespec) {0, wait_nanos > 0 ? wait_nanos : 0}, NULL);
        for (int index = 0; index < event_count; index++) {
            struct connection *connection = events[index].data.ptr;
            if (!read_response(connection)) continue;
            long latency_nanos = get_nanos() - connection->intended_nanos;
            thread->buckets[latency_nanos / BUCKET_NANOS < BUCKET_COUNT ? latency_nanos / BUCKET_NANOS : BUCKET_COUNT - 1]++;
            thread->counters[GOOD] += connection->kind <= BID && latency_nanos <= 10000000;
            thread->counters[connection->kind] += connection->kind != GOOD;
            idle[(head + idle_count++) % count] = connection;
        }
    }
    struct timespec cpu_time;
    clock_gettime(CLOCK_THREAD_CPUTIME_ID, &cpu_time);
    thread->cpu_nanos = cpu_time.tv_sec * 1000000000L + cpu_time.tv_nsec;
    return NULL;
}

int main(int argument_count, char **arguments) {
    if (argument_count != 8) return 2;
    for (char *port = strtok(arguments[1], ","); port; port = strtok(NULL, ",")) ports[port_count++] = atoi(port);
    rate = atof(arguments[4]), seconds = atof(arguments[5]);
    connection_count = atoi(arguments[6]), thread_count = atoi(arguments[7]);
    round_nanos = getenv("CLIENT_ROUND_MICROS") ? atol(getenv("CLIENT_ROUND_MICROS")) * 1000 : 0;
    FILE *file = fopen(arguments[3], "r");
    char *line = NULL;
    size_t capacity = 0;
    for (int length; request_count < MAX_REQUESTS && (length = getline(&line, &capacity, file)) > 0; request_count++) {
        request_lengths[request_count] = asprintf(&requests[request_count],
            "POST /openrtb2/bid HTTP/1.1\r\nHost: 127.0.0.1:%d\r\nAuthorization: Bearer %s\r\nContent-Type: application/json\r\n"
            "X-OpenRTB-Version: 2.6\r\nContent-Length: %d\r\n\r\n%s", ports[0], arguments[2], length, line);
    }
    static struct thread threads[MAX_THREADS], total;
    pthread_barrier_init(&barrier, NULL, thread_count);
    for (int index = 0; index < thread_count; index++) pthread_create(&threads[index].id, NULL, run_thread, &threads[index]);
    long answer_count = 0;
    for (int index = 0; index < thread_count; index++) {
        pthread_join(threads[index].id, NULL);
        total.cpu_nanos += threads[index].cpu_nanos;
        for (int counter = 0; counter < COUNTER_COUNT; counter++) total.counters[counter] += threads[index].counters[counter];
        for (int bucket = 0; bucket < BUCKET_COUNT; bucket++) total.buckets[bucket] += threads[index].buckets[bucket], answer_count += threads[index].buckets[bucket];
    }
    printf("answers=%.0f goodput=%.0f good=%.2f%% overload=%.2f%% timeout=%.2f%% other=%.2f%%", answer_count / seconds, total.counters[GOOD] / seconds,
        100.0 * total.counters[GOOD] / answer_count, 100.0 * total.counters[OVERLOAD] / answer_count,
        100.0 * total.counters[TIMEOUT] / answer_count, 100.0 * total.counters[OTHER] / answer_count);
    double percentiles[] = {50, 99, 99.9};
    for (long index = 0, bucket = 0, sum = 0; index < 3; index++) {
        for (; sum < answer_count * percentiles[index] / 100; bucket++) sum += total.buckets[bucket];
        printf(" p%g=%.2f", percentiles[index], bucket * BUCKET_NANOS / 1e6);
    }
    printf(" client_busy=%.2f\n", total.cpu_nanos / 1e9 / seconds / thread_count);
}
