#include <stdint.h>

// sync_request asks for a write of size bytes at address to offset of the file descriptor, and then for a sync.
struct sync_request {
	uintptr_t address;
	int64_t size, offset, descriptor;
};

// start_sync_thread starts a thread that reads each sync_request from the pipe requests, and writes its 32-bit error
// number to the pipe results. It returns zero, and the thread then owns both descriptors, or an error number.
int start_sync_thread(int requests, int results);
