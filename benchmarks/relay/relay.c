// The latency floor of a deployment: the network hops and the fdatasync of a bid, with no parsing, TLS or deadline.
//
//   cc -O2 -pthread -Wall -Wextra -Werror -o relay relay.c
//   relay echo LISTEN_HOST PORT
//   relay gateway LISTEN_HOST PORT LOG_FILE WORK_MICROS ECHO_PORT ECHO_HOST...
//   relay respond LISTEN_HOST PORT
//
// The gateway sends its HTTP requests to the fastest echo process, in at most one batch per 0.5 ms. A second thread syncs
// a 64-byte receipt for each reply, and answers with a no-bid of the size of a bid. An echo serves each connection in a process
// of its own, and spends WORK_MICROS of CPU time on each request, as a pricer would. `respond` answers HTTP requests at once,
// which measures the callers. This is a benchmark tool for trusted load generators, not a server.
#define _GNU_SOURCE
#include <err.h>
#include <fcntl.h>
#include <netdb.h>
#include <netinet/tcp.h>
#include <pthread.h>
#include <signal.h>
#include <stdbool.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/epoll.h>
#include <sys/timerfd.h>
#include <time.h>
#include <unistd.h>

enum { MAX_SOCKETS = 65536, MAX_EVENTS = 256, BUFFER_BYTES = 65536, RECEIPT_BYTES = 64, LOG_BYTES = 64 << 20 };
// One batch in PROBE_PERIOD goes to the next echo process in turn, so that a recovered one is noticed.
enum { BATCH_INTERVAL_NANOS = 500000, PROBE_PERIOD = 64, LATENCY_SAMPLE_COUNT = 16 };

typedef struct {
    int32_t caller_socket;
    uint32_t payload_bytes;
    int64_t sent_nanos;
    int64_t work_nanos;
} FrameHeader;

typedef struct {
    bool is_framed;
    int unanswered_count;
    int64_t progress_nanos;
    int64_t latency_nanos;
    size_t input_bytes;
    size_t output_bytes;
    char input[BUFFER_BYTES + 1];
    char output[BUFFER_BYTES];
} Connection;

static const char zeros[MAX_SOCKETS * RECEIPT_BYTES];
static Connection *connections[MAX_SOCKETS];
static int echo_sockets[MAX_EVENTS];
static int echo_count;
static int64_t work_nanos;
static char response[1024];
static int response_bytes;
static int batch_socket = -1;
static int64_t batch_due_nanos;
static int64_t now_nanos;
static int epoll_descriptor;

static pthread_mutex_t unsynced_mutex = PTHREAD_MUTEX_INITIALIZER;
static pthread_cond_t unsynced_condition = PTHREAD_COND_INITIALIZER;
static int unsynced_callers[MAX_SOCKETS];
static size_t unsynced_count;

static int64_t read_clock_nanos(clockid_t clock) {
    struct timespec now;
    clock_gettime(clock, &now);
    return now.tv_sec * INT64_C(1000000000) + now.tv_nsec;
}

static void watch_socket(int socket) {
    struct epoll_event event = {.events = EPOLLIN, .data.fd = socket};
    if (socket >= MAX_SOCKETS || epoll_ctl(epoll_descriptor, EPOLL_CTL_ADD, socket, &event) != 0) {
        err(1, "cannot watch socket=%d", socket);
    }
}

static void add_connection(int socket, bool is_framed) {
    watch_socket(socket);
    setsockopt(socket, IPPROTO_TCP, TCP_NODELAY, &(int){1}, sizeof(int));
    connections[socket] = calloc(1, sizeof(Connection));
    connections[socket]->is_framed = is_framed;
}

static int open_socket(const char *host, const char *port, bool is_listener) {
    struct addrinfo *address;
    if (getaddrinfo(host, port, &(struct addrinfo){.ai_family = AF_INET, .ai_socktype = SOCK_STREAM}, &address) != 0) {
        errx(1, "cannot resolve host=%s port=%s", host, port);
    }
    int opened = socket(AF_INET, SOCK_STREAM, 0);
    setsockopt(opened, SOL_SOCKET, SO_REUSEADDR, &(int){1}, sizeof(int));
    if (is_listener ? bind(opened, address->ai_addr, address->ai_addrlen) || listen(opened, 4096)
                    : connect(opened, address->ai_addr, address->ai_addrlen)) {
        err(1, "cannot open host=%s port=%s", host, port);
    }
    freeaddrinfo(address);
    return opened;
}

static void flush_output(int socket) {
    Connection *connection = connections[socket];
    if (connection != NULL && connection->output_bytes > 0) {
        send(socket, connection->output, connection->output_bytes, MSG_NOSIGNAL);
        connection->output_bytes = 0;
    }
}

static void queue_frame(int socket, FrameHeader header, const char *payload) {
    Connection *connection = connections[socket];
    if (connection == NULL || sizeof header + header.payload_bytes > BUFFER_BYTES) {
        errx(1, "cannot send payload_bytes=%u to socket=%d", header.payload_bytes, socket);
    }
    if (connection->output_bytes + sizeof header + header.payload_bytes > BUFFER_BYTES) {
        flush_output(socket);
    }
    memcpy(mempcpy(connection->output + connection->output_bytes, &header, sizeof header), payload, header.payload_bytes);
    connection->output_bytes += sizeof header + header.payload_bytes;
}

// The smoothed latency, plus the queued work, plus the time for which the process has had requests and answered none.
static int64_t compute_cost(int socket) {
    const Connection *echo = connections[socket];
    if (echo == NULL) {
        return INT64_MAX;
    }
    return echo->latency_nanos + echo->unanswered_count * work_nanos
        + (echo->unanswered_count > 0 ? now_nanos - echo->progress_nanos : 0);
}

static int select_echo_socket(void) {
    static unsigned batch_count;
    int selected = echo_sockets[++batch_count / PROBE_PERIOD % echo_count];
    if (batch_count % PROBE_PERIOD == 0 && connections[selected] != NULL && connections[selected]->unanswered_count == 0) {
        return selected;
    }
    for (int index = 0; index < echo_count; index++) {
        selected = compute_cost(echo_sockets[index]) < compute_cost(selected) ? echo_sockets[index] : selected;
    }
    return selected;
}

static void record_reply(Connection *echo, FrameHeader header) {
    echo->unanswered_count--;
    echo->progress_nanos = now_nanos;
    echo->latency_nanos += (now_nanos - header.sent_nanos - echo->latency_nanos) / LATENCY_SAMPLE_COUNT;
    pthread_mutex_lock(&unsynced_mutex);
    if (unsynced_count < MAX_SOCKETS) {
        unsynced_callers[unsynced_count++] = header.caller_socket;
    }
    pthread_mutex_unlock(&unsynced_mutex);
}

// Both consume functions return the size of the first message, or 0 if it is incomplete.
static size_t consume_frame(int socket, const char *bytes, size_t byte_count) {
    FrameHeader header;
    if (byte_count < sizeof header) {
        return 0;
    }
    memcpy(&header, bytes, sizeof header);
    if (byte_count < sizeof header + header.payload_bytes) {
        return 0;
    }
    if (echo_count == 0) {
        int64_t end_nanos = header.work_nanos == 0 ? 0 : read_clock_nanos(CLOCK_THREAD_CPUTIME_ID) + header.work_nanos;
        while (end_nanos > 0 && read_clock_nanos(CLOCK_THREAD_CPUTIME_ID) < end_nanos) {
        }
        queue_frame(socket, (FrameHeader){header.caller_socket, RECEIPT_BYTES, header.sent_nanos, 0}, zeros);
    } else {
        record_reply(connections[socket], header);
    }
    return sizeof header + header.payload_bytes;
}

static size_t consume_request(int socket, const char *bytes, size_t byte_count) {
    const char *header_end = strstr(bytes, "\r\n\r\n");
    if (header_end == NULL) {
        return 0;
    }
    const char *length_header = strcasestr(bytes, "content-length:");
    size_t request_bytes = header_end + 4 - bytes + (length_header == NULL ? 0 : strtoul(length_header + 15, NULL, 10));
    if (byte_count < request_bytes) {
        return 0;
    }
    if (echo_count == 0) {
        send(socket, response, response_bytes, MSG_NOSIGNAL);
        return request_bytes;
    }
    batch_socket = batch_socket < 0 ? select_echo_socket() : batch_socket;
    queue_frame(batch_socket, (FrameHeader){socket, request_bytes, now_nanos, work_nanos}, bytes);
    if (connections[batch_socket]->unanswered_count++ == 0) {
        connections[batch_socket]->progress_nanos = now_nanos;
    }
    return request_bytes;
}

static void read_connection(int socket) {
    Connection *connection = connections[socket];
    ssize_t read_bytes = read(socket, connection->input + connection->input_bytes, BUFFER_BYTES - connection->input_bytes);
    if (read_bytes <= 0) {
        if (echo_count == 0 && connection->is_framed) {
            exit(0);
        }
        close(socket);
        free(connection);
        connections[socket] = NULL;
        return;
    }
    char *next = connection->input;
    char *end = next + connection->input_bytes + read_bytes;
    *end = '\0';
    size_t consumed_bytes;
    do {
        consumed_bytes = (connection->is_framed ? consume_frame : consume_request)(socket, next, end - next);
        next += consumed_bytes;
    } while (consumed_bytes > 0);
    connection->input_bytes = end - next;
    memmove(connection->input, next, connection->input_bytes);
    if (echo_count == 0) {
        flush_output(socket);
    } else if (connection->is_framed) {
        pthread_cond_signal(&unsynced_condition);
    }
}

static void send_batch_if_due(int timer_descriptor) {
    if (batch_socket < 0 || now_nanos < batch_due_nanos) {
        return;
    }
    flush_output(batch_socket);
    batch_socket = -1;
    batch_due_nanos = now_nanos + BATCH_INTERVAL_NANOS;
    timerfd_settime(timer_descriptor, 0, &(struct itimerspec){.it_value.tv_nsec = BATCH_INTERVAL_NANOS}, NULL);
}

static void sync_and_respond(int log_descriptor, const int *callers, size_t caller_count) {
    static off_t log_offset;
    size_t receipt_bytes = caller_count * RECEIPT_BYTES;
    log_offset = log_offset + receipt_bytes > LOG_BYTES ? 0 : log_offset;
    if (pwrite(log_descriptor, zeros, receipt_bytes, log_offset) < 0 || fdatasync(log_descriptor) != 0) {
        err(1, "cannot sync the log");
    }
    log_offset += receipt_bytes;
    for (size_t index = 0; index < caller_count; index++) {
        send(callers[index], response, response_bytes, MSG_NOSIGNAL);
    }
}

static void *run_sync_thread(void *log_descriptor) {
    static int callers[MAX_SOCKETS];
    while (true) {
        pthread_mutex_lock(&unsynced_mutex);
        while (unsynced_count == 0) {
            pthread_cond_wait(&unsynced_condition, &unsynced_mutex);
        }
        size_t caller_count = unsynced_count;
        memcpy(callers, unsynced_callers, caller_count * sizeof(int));
        unsynced_count = 0;
        pthread_mutex_unlock(&unsynced_mutex);
        sync_and_respond(*(int *)log_descriptor, callers, caller_count);
    }
    return NULL;
}

// The file is written in full first, so that a sync writes no metadata.
static int create_log(const char *path) {
    int descriptor = open(path, O_CREAT | O_EXCL | O_WRONLY, 0600);
    for (size_t offset = 0; offset < LOG_BYTES; offset += 4096) {
        if (write(descriptor, zeros, 4096) < 0) {
            err(1, "cannot create log_file=%s, which must not exist", path);
        }
    }
    fsync(descriptor);
    return descriptor;
}

// Returns in a child process for each connection.
static int fork_for_connection(int listener) {
    signal(SIGCHLD, SIG_IGN);
    while (true) {
        int socket = accept(listener, NULL, NULL);
        if (fork() == 0) {
            close(listener);
            return socket;
        }
        close(socket);
    }
}

int main(int argument_count, char **arguments) {
    bool is_echo = argument_count == 4 && strcmp(arguments[1], "echo") == 0;
    bool is_responder = argument_count == 4 && strcmp(arguments[1], "respond") == 0;
    bool is_gateway = argument_count >= 8 && argument_count <= MAX_EVENTS && strcmp(arguments[1], "gateway") == 0;
    if (!is_echo && !is_responder && !is_gateway) {
        errx(2, "usage: relay echo|respond LISTEN_HOST PORT | relay gateway LISTEN_HOST PORT LOG_FILE WORK_MICROS ECHO_PORT ECHO_HOST...");
    }
    response_bytes = sprintf(response, "HTTP/1.1 204 No Content\r\nX-No-Bid-Reason: no-match\r\nX-Padding: %0500d\r\n\r\n", 0);
    int listener = open_socket(arguments[2], arguments[3], true);
    int echoed_socket = is_echo ? fork_for_connection(listener) : -1;
    epoll_descriptor = epoll_create1(0);
    if (is_echo) {
        listener = -1;
        add_connection(echoed_socket, true);
    } else {
        watch_socket(listener);
    }
    int log_descriptor = is_gateway ? create_log(arguments[4]) : -1;
    work_nanos = is_gateway ? atol(arguments[5]) * 1000 : 0;
    pthread_t sync_thread;
    pthread_create(&sync_thread, NULL, run_sync_thread, &log_descriptor);
    int timer_descriptor = timerfd_create(CLOCK_MONOTONIC, TFD_NONBLOCK);
    watch_socket(timer_descriptor);
    for (int index = 7; index < argument_count; index++) {
        echo_sockets[echo_count] = open_socket(arguments[index], arguments[6], false);
        add_connection(echo_sockets[echo_count++], true);
    }
    while (true) {
        struct epoll_event events[MAX_EVENTS];
        int event_count = epoll_wait(epoll_descriptor, events, MAX_EVENTS, -1);
        now_nanos = read_clock_nanos(CLOCK_MONOTONIC);
        for (int index = 0; index < event_count; index++) {
            if (events[index].data.fd == listener) {
                add_connection(accept(listener, NULL, NULL), false);
            } else if (events[index].data.fd == timer_descriptor) {
                // Disarming clears the expiration.
                timerfd_settime(timer_descriptor, 0, &(struct itimerspec){0}, NULL);
            } else {
                read_connection(events[index].data.fd);
            }
        }
        send_batch_if_due(timer_descriptor);
    }
}
