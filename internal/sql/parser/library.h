// The calls into libpg_query. cgo cannot include the headers of another module, so the few declarations that these
// calls need are repeated here and in encode.c. TestTreesEqualLibraryTrees compares the results with the library's.

#include <stdbool.h>
#include <stddef.h>
#include <stdint.h>

// LibraryError has the layout of PgQueryError.
typedef struct {
	char *message, *function_name, *file_name;
	int line_number, position;
	char *context;
} LibraryError;

typedef enum { CALL_OK, CALL_TOO_DEEP, CALL_OUT_OF_MEMORY, CALL_INTERRUPTED } CallStatus;

// CallResult holds the output of a call, or an error, or a status other than CALL_OK.
typedef struct {
	CallStatus status;
	LibraryError *error;
	uint8_t *data;
	size_t size, capacity;
} CallResult;

// parse_text returns the syntax tree of text as a protobuf message. If hook_setter, the result of thread.GetHookSetter, is not
// null, it ends early when the thread is interrupted.
CallResult parse_text(const char *text, size_t size, int max_depth, void *hook_setter);

// poll_interrupt reports whether the running parse_text has the status CALL_INTERRUPTED.
bool poll_interrupt(void);

void free_result(CallResult result);

// encode_message appends the fields of a protobuf-c message, which may have remaining_depth levels, to output.
void encode_message(CallResult *output, const void *message, int remaining_depth);
