// libpg_query recurses over syntax trees without a stack check. Three things bound its stack, whatever the grammar:
//
//  1. Every parse runs on a stack that is sized from its input. A recursion of the grammar's actions descends one node
//     of the tree per frame, and each node stands for at least one byte of the text.
//  2. The conversion to protobuf structures allocates at every level. The linker routes those allocations through
//     __wrap_palloc, which leaves the conversion when it has used CONVERSION_STACK_SIZE.
//  3. encode_message replaces the library's encoder, and enforces the exact depth limit.

#include <pthread.h>
#include <setjmp.h>
#include <signal.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <ucontext.h>
#include <unwind.h>

#include "library.h"

enum {
	CONVERSION_STACK_SIZE = 4 << 20,
	STACK_SIZE_PER_TEXT_BYTE = 256,
	// Each thread keeps one stack of this size. Only the pages that a call has touched are resident.
	RETAINED_STACK_SIZE = 16 << 20,
	GUARD_SIZE = 1 << 20,
};

typedef struct {
	size_t size;
	const void *data;
} Protobuf;

typedef struct {
	void *tree;
	char *log;
	LibraryError *error;
} RawParseResult;

void *pg_query_enter_memory_context(void);
void pg_query_exit_memory_context(void *context);
RawParseResult pg_query_raw_parse(const char *text, int options);
Protobuf pg_query_nodes_to_protobuf(const void *tree);
void pg_query_free_error(LibraryError *error);
void FlushErrorState(void);
extern __thread void *PG_exception_stack, *error_context_stack;
int __real_core_yylex(void *value, void *location, void *scanner);
void *__real_palloc(size_t size);
size_t __real_pg_query__parse_result__get_packed_size(const void *message);
size_t __real_pg_query__parse_result__pack(const void *message, uint8_t *output);

typedef struct {
	const char *text;
	int max_depth;
	volatile sig_atomic_t is_interrupted;
	CallResult result;
	// stack_limit is set during the conversion, which jumps to early_exit when its stack has grown below it.
	char *stack_limit;
	// early_exit is valid once can_exit is set.
	jmp_buf early_exit;
	bool can_exit;
} Call;

// current_call is null while the library is called directly.
static __thread Call *current_call;
static __thread void *retained_stack;

// scanner_end is at most the end of __real_core_yylex's instructions.
static uintptr_t scanner_end;

static void find_scanner_end(void) {
	enum { STRIDE = 16 };
	for (scanner_end = (uintptr_t)__real_core_yylex; _Unwind_FindEnclosingFunction((void *)(scanner_end + STRIDE)) == __real_core_yylex;) {
		scanner_end += STRIDE;
	}
}

// handle_interrupt runs in a signal handler. The scanner reads a token of any length without a call that could poll. Its own
// instructions hold no lock and leave the allocator consistent, so they can be abandoned.
static void handle_interrupt(uintptr_t pc) {
	current_call->is_interrupted = true;
	if ((uintptr_t)__real_core_yylex <= pc && pc < scanner_end) {
		longjmp(current_call->early_exit, 1);
	}
}

bool poll_interrupt(void) {
	Call *call = current_call;
	if (call == NULL || !call->is_interrupted) {
		return false;
	}
	call->result.status = CALL_INTERRUPTED;
	return true;
}

int __wrap_core_yylex(void *value, void *location, void *scanner) {
	if (poll_interrupt()) {
		longjmp(current_call->early_exit, 1);
	}
	return __real_core_yylex(value, location, scanner);
}

void *__wrap_palloc(size_t size) {
	Call *call = current_call;
	if (call != NULL && call->can_exit && ((char *)__builtin_frame_address(0) < call->stack_limit || call->is_interrupted)) {
		longjmp(call->early_exit, 1);
	}
	return __real_palloc(size);
}

size_t __wrap_pg_query__parse_result__get_packed_size(const void *message) {
	return current_call == NULL ? __real_pg_query__parse_result__get_packed_size(message) : 0;
}

size_t __wrap_pg_query__parse_result__pack(const void *message, uint8_t *output) {
	if (current_call == NULL) {
		return __real_pg_query__parse_result__pack(message, output);
	}
	encode_message(&current_call->result, message, current_call->max_depth);
	return 0;
}

static void run_parse(void) {
	Call *call = current_call;
	void *context = pg_query_enter_memory_context();
	if (setjmp(call->early_exit) == 0) {
		call->can_exit = true;
		RawParseResult raw = pg_query_raw_parse(call->text, 0);
		free(raw.log);
		call->result.error = raw.error;
		call->stack_limit = (char *)__builtin_frame_address(0) - CONVERSION_STACK_SIZE;
		free((void *)pg_query_nodes_to_protobuf(raw.tree).data);
	} else {
		call->result.status = call->is_interrupted ? CALL_INTERRUPTED : CALL_TOO_DEEP;
		PG_exception_stack = error_context_stack = NULL;
		FlushErrorState();
	}
	pg_query_exit_memory_context(context);
}

static void *map_stack(size_t size) {
	void *stack = mmap(NULL, size, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE | MAP_STACK, -1, 0);
	if (stack == MAP_FAILED) {
		return NULL;
	}
	mprotect(stack, GUARD_SIZE, PROT_NONE);
	return stack;
}

// parse_text stays on the calling thread, whose CPU time is charged to the tenant.
CallResult parse_text(const char *text, size_t size, int max_depth, void *hook_setter) {
	Call call = {.text = text, .max_depth = max_depth};
	void (*set_signal_hook)(void (*)(uintptr_t)) = hook_setter;
	size_t stack_size = size * STACK_SIZE_PER_TEXT_BYTE + CONVERSION_STACK_SIZE + 2 * GUARD_SIZE;
	bool is_retained = stack_size <= RETAINED_STACK_SIZE;
	if (is_retained && retained_stack == NULL) {
		retained_stack = map_stack(RETAINED_STACK_SIZE);
	}
	void *stack = is_retained ? retained_stack : map_stack(stack_size);
	if (stack == NULL) {
		return (CallResult){.status = CALL_OUT_OF_MEMORY};
	}
	ucontext_t caller, callee;
	getcontext(&callee);
	callee.uc_stack = (stack_t){.ss_sp = stack, .ss_size = is_retained ? RETAINED_STACK_SIZE : stack_size};
	callee.uc_link = &caller;
	makecontext(&callee, run_parse, 0);
	current_call = &call;
	if (set_signal_hook != NULL) {
		static pthread_once_t once = PTHREAD_ONCE_INIT;
		pthread_once(&once, find_scanner_end);
		set_signal_hook(handle_interrupt);
	}
	// The return to caller also restores the signal mask, which a jump out of the handler leaves full.
	swapcontext(&caller, &callee);
	if (set_signal_hook != NULL) {
		set_signal_hook(NULL);
	}
	current_call = NULL;
	if (!is_retained) {
		munmap(stack, stack_size);
	}
	return call.result;
}

void free_result(CallResult result) {
	if (result.error != NULL) {
		pg_query_free_error(result.error);
	}
	free(result.data);
}
