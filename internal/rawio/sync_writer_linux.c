#include "sync_writer_linux.h"

#include <errno.h>
#include <pthread.h>
#include <signal.h>
#include <stdlib.h>
#include <unistd.h>

struct pipe_ends {
	int requests, results;
};

// write_and_sync returns zero or an error number.
static int32_t write_and_sync(struct sync_request request) {
	for (int64_t written_size = 0; written_size < request.size;) {
		ssize_t size = pwrite(request.descriptor, (const char *)request.address + written_size, request.size - written_size,
			request.offset + written_size);
		if (size <= 0) {
			return size < 0 ? errno : EIO;
		}
		written_size += size;
	}
	return fdatasync(request.descriptor) == 0 ? 0 : errno;
}

// serve_requests runs until the other end of a pipe is closed. Its signals are blocked, so no call is interrupted.
static void *serve_requests(void *argument) {
	struct pipe_ends *ends = argument;
	struct sync_request request;
	while (read(ends->requests, &request, sizeof request) == sizeof request) {
		int32_t error_number = write_and_sync(request);
		if (write(ends->results, &error_number, sizeof error_number) != sizeof error_number) {
			break;
		}
	}
	close(ends->requests);
	close(ends->results);
	free(ends);
	return NULL;
}

int start_sync_thread(int requests, int results) {
	struct pipe_ends *ends = malloc(sizeof *ends);
	if (ends == NULL) {
		return ENOMEM;
	}
	*ends = (struct pipe_ends){requests, results};
	sigset_t all_signals, previous_signals;
	sigfillset(&all_signals);
	pthread_sigmask(SIG_SETMASK, &all_signals, &previous_signals);
	pthread_t thread;
	int error_number = pthread_create(&thread, NULL, serve_requests, ends);
	pthread_sigmask(SIG_SETMASK, &previous_signals, NULL);
	if (error_number == 0) {
		pthread_detach(thread);
	} else {
		free(ends);
	}
	return error_number;
}
