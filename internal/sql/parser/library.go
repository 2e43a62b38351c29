package parser

/*
#cgo LDFLAGS: -Wl,--wrap=core_yylex -Wl,--wrap=palloc -Wl,--wrap=pg_query__parse_result__get_packed_size -Wl,--wrap=pg_query__parse_result__pack
#include <stdlib.h>
#include "library.h"
*/
import "C"

import (
	"strings"
	"time"
	"unsafe"

	pg_query "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"

	"github.com/baltra/baltradb/internal/admission/thread"
	"github.com/baltra/baltradb/internal/sqlstate"
)

const (
	// minInterruptibleSize is the size of a text whose parse may outlast a tick of the watchdog.
	minInterruptibleSize = 16 << 10
	// maxInterruptDelay covers several of those ticks.
	maxInterruptDelay = 50 * time.Millisecond
)

// runGrammar returns from C when the watchdog wants to interrupt the thread, so that the interrupt can unwind Go code. If
// the caller turns out not to be interruptible, it parses text again.
func runGrammar(text string) C.CallResult {
	terminated := C.CString(text)
	defer C.free(unsafe.Pointer(terminated))
	if len(text) >= minInterruptibleSize {
		result := C.parse_text(terminated, C.size_t(len(text)), MaxTreeDepth, thread.GetHookSetter())
		if result.status != C.CALL_INTERRUPTED {
			return result
		}
		C.free_result(result)
		waitForInterrupt()
	}
	return C.parse_text(terminated, C.size_t(len(text)), MaxTreeDepth, nil)
}

// waitForInterrupt spins, because only running code in a function that defers nothing can be interrupted.
//
//go:noinline
func waitForInterrupt() {
	const spinsPerClockReading = 1 << 16
	for start, spinCount := time.Now(), 1; spinCount%spinsPerClockReading != 0 || time.Since(start) < maxInterruptDelay; {
		spinCount++
	}
}

// parseTree runs the grammar on text, which has passed CheckLimits.
func parseTree(text string) (*pg_query.ParseResult, error) {
	result := runGrammar(text)
	defer C.free_result(result)
	data, err := getOutput(result)
	if err != nil {
		return nil, err
	}
	tree := new(pg_query.ParseResult)
	if err := (proto.UnmarshalOptions{RecursionLimit: MaxTreeDepth}).Unmarshal(data, tree); err != nil {
		return nil, sqlstate.Errorf(sqlstate.CharacterNotInRepertoire, "cannot decode the syntax tree: %v", err)
	}
	return tree, nil
}

// getOutput returns bytes that are valid until result is freed.
func getOutput(result C.CallResult) ([]byte, error) {
	switch {
	case result.error != nil:
		message := C.GoString(result.error.message)
		return nil, &sqlstate.Error{Code: getErrorCode(message), Message: message, Position: int(result.error.position)}
	case result.status == C.CALL_TOO_DEEP:
		return nil, newDepthError()
	case result.status == C.CALL_OUT_OF_MEMORY:
		return nil, sqlstate.Errorf(sqlstate.OutOfMemory, "out of memory for the syntax tree")
	}
	return unsafe.Slice((*byte)(result.data), result.size), nil
}

// messageCodes recovers the SQLSTATE, which the C library drops, of the grammar's errors other than syntax errors.
var messageCodes = []struct {
	substring string
	code      sqlstate.Code
}{
	{"syntax error", sqlstate.SyntaxError},
	{"unterminated", sqlstate.SyntaxError},
	{"LIMIT #,#", sqlstate.SyntaxError},
	{"not yet implemented", sqlstate.FeatureNotSupported},
	{"not implemented", sqlstate.FeatureNotSupported},
	{"not supported", sqlstate.FeatureNotSupported},
	{"no longer supported", sqlstate.FeatureNotSupported},
	{"constraints cannot be marked", sqlstate.FeatureNotSupported},
	{"frame ", sqlstate.WindowingError},
	{"precision for type float", sqlstate.InvalidParameterValue},
	{"invalid byte sequence", sqlstate.CharacterNotInRepertoire},
	{"memory exhausted", sqlstate.StatementTooComplex},
}

func getErrorCode(message string) sqlstate.Code {
	for _, candidate := range messageCodes {
		if strings.Contains(message, candidate.substring) {
			return candidate.code
		}
	}
	return sqlstate.SyntaxError
}
