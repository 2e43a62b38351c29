#define _GNU_SOURCE
#include <signal.h>
#include <stdatomic.h>
#include <sys/syscall.h>
#include <time.h>
#include <ucontext.h>
#include <unistd.h>

#include "thread.h"

#if defined(__x86_64__)

static uintptr_t get_pc(const mcontext_t *registers) { return registers->gregs[REG_RIP]; }
static uintptr_t get_sp(const mcontext_t *registers) { return registers->gregs[REG_RSP]; }

// pop_frame returns the return address of the frame at *sp, and moves *sp to the caller's frame.
static uintptr_t pop_frame(const mcontext_t *registers, uintptr_t *sp, int32_t frame_size) {
	*sp += frame_size + sizeof(uintptr_t);
	return ((uintptr_t *)*sp)[-1];
}

// inject_nil_call makes the interrupted function call address 0. Go leaves space for a call below every frame.
static void inject_nil_call(mcontext_t *registers, int32_t frame_size) {
	registers->gregs[REG_RSP] -= sizeof(uintptr_t);
	*(greg_t *)registers->gregs[REG_RSP] = registers->gregs[REG_RIP];
	registers->gregs[REG_RIP] = 0;
}

#elif defined(__aarch64__)

static uintptr_t get_pc(const mcontext_t *registers) { return registers->pc; }
static uintptr_t get_sp(const mcontext_t *registers) { return registers->sp; }

enum { LINK_REGISTER = 30 };

// A frame starts with its return address. Only the innermost function can have no frame.
static uintptr_t pop_frame(const mcontext_t *registers, uintptr_t *sp, int32_t frame_size) {
	uintptr_t address = frame_size == 0 ? registers->regs[LINK_REGISTER] : *(uintptr_t *)*sp;
	*sp += frame_size;
	return address;
}

// A function without a frame keeps its return address, so its caller appears to have made the call.
static void inject_nil_call(mcontext_t *registers, int32_t frame_size) {
	if (frame_size != 0) {
		registers->regs[LINK_REGISTER] = registers->pc;
	}
	registers->pc = 0;
}

#else
#error "the processor must be x86-64 or arm64"
#endif

// Neither Go nor the C library uses this signal. It is not queued, and its default action is none.
enum { INTERRUPT_SIGNAL = SIGWINCH, RETRY_INTERVAL_NS = 20000 };

// request_state is the thread to interrupt, or one of these. The handler reads the ranges only while it is INSPECTING.
enum { NO_REQUEST = 0, INSPECTING = -1, INTERRUPTED = -2 };
static _Atomic int request_state;
static const CodeRange *request_ranges;
static size_t request_range_count;

static __thread void (*volatile signal_hook)(uintptr_t pc);

void set_signal_hook(void (*hook)(uintptr_t pc)) { signal_hook = hook; }

static const CodeRange *find_range(uintptr_t pc) {
	size_t low = 0, high = request_range_count;
	while (high - low > 1) {
		size_t middle = (low + high) / 2;
		*(request_ranges[middle].start <= pc ? &low : &high) = middle;
	}
	return &request_ranges[low];
}

static bool can_interrupt(const mcontext_t *registers, const CodeRange *range) {
	uintptr_t sp = get_sp(registers);
	if (!range->is_safe) {
		return false;
	}
	for (bool is_disposable = false; range->code_class != CLASS_BOUNDARY;) {
		is_disposable |= range->code_class == CLASS_DISPOSABLE;
		if (range->code_class == CLASS_PROTECTED || (range->code_class == CLASS_UNWINDABLE && !is_disposable)) {
			return false;
		}
		// The return address follows the call instruction.
		range = find_range(pop_frame(registers, &sp, range->frame_size) - 1);
		if (range->code_class == CLASS_BOUNDARY) {
			return is_disposable;
		}
	}
	return false;
}

static void handle_signal(int number, siginfo_t *info, void *context) {
	int thread = syscall(SYS_gettid), expected = thread;
	if (!atomic_compare_exchange_strong(&request_state, &expected, INSPECTING)) {
		return;
	}
	mcontext_t *registers = &((ucontext_t *)context)->uc_mcontext;
	const CodeRange *range = find_range(get_pc(registers));
	bool is_interrupted = can_interrupt(registers, range);
	if (is_interrupted) {
		inject_nil_call(registers, range->frame_size);
	}
	atomic_store(&request_state, is_interrupted ? INTERRUPTED : thread);
	if (signal_hook != NULL) {
		signal_hook(get_pc(registers));
	}
}

static int64_t read_clock(void) {
	struct timespec now;
	clock_gettime(CLOCK_MONOTONIC, &now);
	return now.tv_sec * 1000000000LL + now.tv_nsec;
}

bool interrupt_thread(int thread, const CodeRange *ranges, size_t range_count, int64_t timeout_ns) {
	struct sigaction action = {.sa_sigaction = handle_signal, .sa_flags = SA_SIGINFO | SA_ONSTACK | SA_RESTART};
	sigfillset(&action.sa_mask);
	sigaction(INTERRUPT_SIGNAL, &action, NULL);
	request_ranges = ranges;
	request_range_count = range_count;
	atomic_store(&request_state, thread);
	for (int64_t deadline = read_clock() + timeout_ns;;) {
		int state = atomic_load(&request_state);
		bool is_finished = state == INTERRUPTED || (state == thread && read_clock() >= deadline);
		if (is_finished && atomic_compare_exchange_strong(&request_state, &state, NO_REQUEST)) {
			return state == INTERRUPTED;
		}
		if (state == thread) {
			syscall(SYS_tgkill, getpid(), thread, INTERRUPT_SIGNAL);
		}
		nanosleep(&(struct timespec){.tv_nsec = RETRY_INTERVAL_NS}, NULL);
	}
}
