// Package sqlstate defines the error that a SQL client receives.
package sqlstate

import (
	"errors"
	"fmt"
)

// Code is a five-character SQLSTATE.
type Code string

// Error holds the fields of a PostgreSQL ErrorResponse or NoticeResponse.
type Error struct {
	Severity   string // Empty means ERROR.
	Code       Code
	Message    string
	Detail     string
	Hint       string
	Position   int // One-based character offset into the statement; 0 if unknown.
	Where      string
	Schema     string
	Table      string
	Column     string
	DataType   string
	Constraint string
	Routine    string
}

func (e *Error) Error() string { return fmt.Sprintf("%s (SQLSTATE %s)", e.Message, e.Code) }

// RaiseRoutine is the Routine of an error from PL/pgSQL's RAISE, as in PostgreSQL.
const RaiseRoutine = "exec_stmt_raise"

// IsRaised reports whether a routine has chosen e's code, which then says nothing about the server's state.
func (e *Error) IsRaised() bool { return e.Routine == RaiseRoutine }

// SerializabilityWaitRoutine is the Routine of an error that ends a wait which PostgreSQL would not have.
const SerializabilityWaitRoutine = "wait_for_idle_transaction"

// RestrictionRoutine is the Routine of any other error in a case where PostgreSQL would succeed.
const RestrictionRoutine = "check_restriction"

// MarkRestriction sets RestrictionRoutine and returns e.
func (e *Error) MarkRestriction() *Error {
	e.Routine = RestrictionRoutine
	return e
}

// Errorf returns an error with the given code and a formatted message.
func Errorf(code Code, format string, args ...any) *Error {
	return &Error{Code: code, Message: fmt.Sprintf(format, args...)}
}

// Unsupportedf returns the error for valid PostgreSQL that is not implemented. The arguments name the feature.
func Unsupportedf(format string, args ...any) *Error {
	return Errorf(FeatureNotSupported, "%s is not supported", fmt.Sprintf(format, args...)).MarkRestriction()
}

// WithDetail sets the detail field and returns e.
func (e *Error) WithDetail(format string, args ...any) *Error {
	e.Detail = fmt.Sprintf(format, args...)
	return e
}

// WithHint sets the hint field and returns e.
func (e *Error) WithHint(format string, args ...any) *Error {
	e.Hint = fmt.Sprintf(format, args...)
	return e
}

// Convert returns the *Error in err's chain, or an internal error that holds err's text.
func Convert(err error) *Error {
	if sqlError, ok := errors.AsType[*Error](err); ok {
		return sqlError
	}
	return &Error{Code: InternalError, Message: err.Error()}
}

// HasCode reports whether err's chain holds an *Error with the given code, other than one that a routine has raised.
func HasCode(err error, code Code) bool {
	sqlError, ok := errors.AsType[*Error](err)
	return ok && sqlError.Code == code && !sqlError.IsRaised()
}
