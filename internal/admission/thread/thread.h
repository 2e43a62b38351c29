#include <stdbool.h>
#include <stddef.h>
#include <stdint.h>

enum { CLASS_PROTECTED, CLASS_UNWINDABLE, CLASS_DISPOSABLE, CLASS_LIBRARY, CLASS_BOUNDARY };

// CodeRange describes the instructions from start up to the start of the next range.
typedef struct {
	uintptr_t start;
	// frame_size is the distance from the stack pointer to the return address.
	int32_t frame_size;
	uint8_t code_class;
	// is_safe is set if a panic may begin at these instructions.
	bool is_safe;
} CodeRange;

// interrupt_thread takes ranges in ascending order. The first and the last one are CLASS_PROTECTED.
bool interrupt_thread(int thread, const CodeRange *ranges, size_t range_count, int64_t timeout_ns);

void set_signal_hook(void (*hook)(uintptr_t pc));
