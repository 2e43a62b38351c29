package builtins

import (
	"math/rand/v2"
	"strings"
	"time"

	"github.com/baltra/baltradb/internal/admission"
	"github.com/baltra/baltradb/internal/sql/builtins/template"
	"github.com/baltra/baltradb/internal/sql/types"
	"github.com/baltra/baltradb/internal/sql/types/collation"
	"github.com/baltra/baltradb/internal/sql/types/jsonpath"
	"github.com/baltra/baltradb/internal/sql/types/textsearch"
)

// Context is the state of one execution that functions can reach. It is not safe for concurrent use.
type Context struct {
	types.Settings
	StatementTime int64 // A timestamptz (see types.TimestampFromTime).
	TransactionID int64 // The result of GetTransactionID, or zero before its first call in a transaction.
	Meter         *admission.Meter
	Session       Session
	Sequences     Sequences
	// ChooseUUID, if set, returns the result of a call that generated a random UUID, so that a replay can repeat it.
	ChooseUUID func(generated []byte) []byte
	// GetRandomSource and ChooseTime, if set, do the same for the other random functions and for the clock.
	GetRandomSource func() *rand.ChaCha8
	ChooseTime      func(now int64) (int64, error)
	// GetTransactionID returns txid_current().
	GetTransactionID func() (int64, error)
	// EvaluateArgument is set just before a call of a function with a LazyArgumentStart.
	EvaluateArgument func(index int) (types.Datum, error)
	// Host is the executor's environment, for functions that other packages define. Built-ins never read it.
	Host any

	collation     collation.Collation // Of the arguments of the running built-in.
	paths         parseCache[*jsonpath.Path]
	searchQueries parseCache[*textsearch.Query]
	numberFormats parseCache[*template.NumberFormat]
}

// parseCache holds the last few parsed patterns, which are nearly always the same for every row.
type parseCache[T any] struct{ entries map[string]T }

func (c *parseCache[T]) get(text string, parse func(string) (T, error)) (T, error) {
	const maxEntryCount, maxTextLength = 8, 256
	if parsed, isCached := c.entries[text]; isCached {
		return parsed, nil
	}
	text = strings.Clone(text)
	parsed, err := parse(text)
	if err == nil && len(text) <= maxTextLength {
		if c.entries == nil || len(c.entries) == maxEntryCount {
			c.entries = map[string]T{}
		}
		c.entries[text] = parsed
	}
	return parsed, err
}

// bytesPerStep is the amount of data whose processing counts as one step of the meter.
const bytesPerStep = 64

// checkAllocation is called before a value of size bytes is built. It fails if the tenant could not hold the
// value. Whoever retains the value charges it.
func (ctx *Context) checkAllocation(size int) error {
	const uncheckedSize = 4096
	switch {
	case size <= uncheckedSize:
		return nil
	case size > types.MaxValueSize:
		return types.NewValueSizeError()
	}
	return ctx.Meter.ReserveWorkingMemory(ctx.Meter.GetUsedSize() + size)
}

// Session is what functions need from the client's session.
type Session interface {
	GetDatabaseName() string
	GetUserName() string
	GetBackendPID() int32
	// GetClientAddress returns the client's "host:port", or other text if the connection is not TCP.
	GetClientAddress() string
	// GetSetting returns a run-time parameter as SHOW prints it, or false if there is none with that name.
	GetSetting(name string) (string, bool)
	// GetResetSetting returns the value that RESET gives a run-time parameter.
	GetResetSetting(name string) string
	// SetSetting is set_config: it returns the new value as SHOW prints it.
	SetSetting(name, value string, isLocal bool) (string, error)
	// Sleep returns early, with an error, if the statement is canceled.
	Sleep(duration time.Duration) error
	// AcquireAdvisoryLock reports whether the lock was granted. With wait set, it returns true or an error.
	AcquireAdvisoryLock(lock AdvisoryLock, wait bool) (bool, error)
	// ReleaseAdvisoryLock releases a session-level lock once, and reports whether the session held it.
	ReleaseAdvisoryLock(lock AdvisoryLock) (bool, error)
	ReleaseAllAdvisoryLocks() error
}

// AdvisoryLock names an advisory lock and the mode in which it is requested.
type AdvisoryLock struct {
	Key           int64
	IsPair        bool // Key is two 32-bit keys, a namespace of its own.
	IsShared      bool
	IsTransaction bool // Held until the transaction ends, not until the session releases it.
}

// Sequences implements the sequence functions. A sequence is identified by its regclass value.
type Sequences interface {
	// NextValue needs no privilege if isIdentity is set.
	NextValue(sequence types.OID, isIdentity bool) (int64, error)
	GetCurrentValue(sequence types.OID) (int64, error)
	GetLastValue() (int64, error)
	SetValue(sequence types.OID, value int64, isCalled bool) error
}
