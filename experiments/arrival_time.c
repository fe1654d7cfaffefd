// Compares the ways to learn when a socket's unread bytes arrived. See journal/bid-port.md.
// Run: cc -O2 -o /tmp/arrival_time arrival_time.c && /tmp/arrival_time
#include <arpa/inet.h>
#include <netinet/tcp.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>
#include <unistd.h>

enum method { PLAIN, RECEIVE_TIMESTAMP, PEEK_TIMESTAMP, LAST_DATA_RECEIVED, METHOD_COUNT };
static const char *const METHOD_NAMES[] = {"recv", "recvmsg+timestamp", "peek+timestamp", "TCP_INFO"};
static char buffer[1 << 16];

static double get_micros(void) {
    struct timespec time;
    clock_gettime(CLOCK_REALTIME, &time);
    return time.tv_sec * 1e6 + time.tv_nsec / 1e3;
}

static double receive_age_micros(int server, size_t length, int flags) {
    char control[CMSG_SPACE(sizeof(struct timespec))];
    struct iovec vector = {buffer, length};
    struct msghdr message = {.msg_iov = &vector, .msg_iovlen = 1, .msg_control = control, .msg_controllen = sizeof control};
    if (recvmsg(server, &message, flags) < 0 || !CMSG_FIRSTHDR(&message)) return -1;
    struct timespec time;
    memcpy(&time, CMSG_DATA(CMSG_FIRSTHDR(&message)), sizeof time);
    return get_micros() - time.tv_sec * 1e6 - time.tv_nsec / 1e3;
}

// Reads all unread bytes, and returns their age.
static double read_age_micros(int server, enum method method) {
    double age_micros = 0;
    if (method == RECEIVE_TIMESTAMP) return receive_age_micros(server, sizeof buffer, 0);
    if (method == PEEK_TIMESTAMP) age_micros = receive_age_micros(server, 1, MSG_PEEK);
    if (method == LAST_DATA_RECEIVED) {
        struct tcp_info info;
        getsockopt(server, IPPROTO_TCP, TCP_INFO, &info, &(socklen_t){sizeof info});
        age_micros = info.tcpi_last_data_recv * 1e3;
    }
    recv(server, buffer, sizeof buffer, 0);
    return age_micros;
}

static void measure_method(enum method method) {
    struct sockaddr_in address = {.sin_family = AF_INET, .sin_addr.s_addr = htonl(INADDR_LOOPBACK)};
    int listener = socket(AF_INET, SOCK_STREAM, 0), client = socket(AF_INET, SOCK_STREAM, 0);
    setsockopt(listener, SOL_SOCKET, SO_TIMESTAMPNS, &(int){method == RECEIVE_TIMESTAMP || method == PEEK_TIMESTAMP}, sizeof(int));
    setsockopt(client, IPPROTO_TCP, TCP_NODELAY, &(int){1}, sizeof(int));
    if (bind(listener, (void *)&address, sizeof address) || listen(listener, 1)) abort();
    getsockname(listener, (void *)&address, &(socklen_t){sizeof address});
    usleep(50000);
    if (connect(client, (void *)&address, sizeof address)) abort();

    send(client, buffer, 1000, 0);
    usleep(100000);
    int server = accept(listener, NULL, NULL);
    double unaccepted_micros = read_age_micros(server, method);

    send(client, buffer, 200, 0);
    usleep(80000);
    send(client, buffer, 800, 0);
    usleep(20000);
    double two_segment_micros = read_age_micros(server, method);

    double min_error_micros = 1e9, max_error_micros = -1e9;
    for (int index = 0; index < 100; index++) {
        send(client, buffer, 1000, 0);
        double send_micros = get_micros();
        usleep(2300);
        double error_micros = read_age_micros(server, method);
        error_micros -= get_micros() - send_micros;
        if (error_micros < min_error_micros) min_error_micros = error_micros;
        if (error_micros > max_error_micros) max_error_micros = error_micros;
    }

    double total_micros = 0;
    const int read_count = 100000;
    for (int index = 0; index < read_count; index++) {
        send(client, buffer, 1000, 0);
        double start_micros = get_micros();
        read_age_micros(server, method);
        total_micros += get_micros() - start_micros;
    }
    printf("%-18s read_us=%.2f error_us=%.0f..%.0f unaccepted_ms=%.1f two_segments_ms=%.1f (both expected 100)\n",
           METHOD_NAMES[method], total_micros / read_count, min_error_micros, max_error_micros, unaccepted_micros / 1e3,
           two_segment_micros / 1e3);
    close(client);
    close(server);
    close(listener);
}

int main(void) {
    for (int index = 0; index < 3 * METHOD_COUNT; index++) measure_method(index % METHOD_COUNT);
}
