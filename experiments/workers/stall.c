// Imitates a contended host: stops each process independently, for exponentially distributed periods.
// Usage: stall SECONDS MEAN_STALL_MICROS STALLED_PERCENT PID...
#include <math.h>
#include <signal.h>
#include <stdlib.h>
#include <sys/wait.h>
#include <time.h>
#include <unistd.h>

static void sleep_exponentially(double mean_micros) { usleep(-log(1 - drand48()) * mean_micros); }

int main(int argument_count, char **arguments) {
    if (argument_count < 5) return 2;
    time_t end_seconds = time(NULL) + atoi(arguments[1]);
    double stall_micros = atof(arguments[2]), run_micros = stall_micros * (100 / atof(arguments[3]) - 1);
    for (int index = 4; index < argument_count; index++) {
        if (fork()) continue;
        srand48(index);
        while (time(NULL) < end_seconds) {
            sleep_exponentially(run_micros);
            kill(atoi(arguments[index]), SIGSTOP);
            sleep_exponentially(stall_micros);
            kill(atoi(arguments[index]), SIGCONT);
        }
        return 0;
    }
    while (wait(NULL) > 0) {}
}
