package sql

import (
	"context"
	"regexp"
	"strings"
	"sync"

	"github.com/baltra/baltradb/internal/admission"
	"github.com/baltra/baltradb/internal/admission/thread"
	"github.com/baltra/baltradb/internal/sql/transaction"
	"github.com/baltra/baltradb/internal/sqlstate"
)

const internalPath = "github.com/baltra/baltradb/internal/"

// packageClasses says which code the watchdog may interrupt. An entry covers the packages below it, unless a longer one
// does, and all other code is thread.Protected. Disposable and Library packages must not use a mutex, which
// TestInterruptiblePackagesTakeNoLock checks, nor update a value in place that outlives a failed statement.
var packageClasses = map[thread.Class][]string{
	thread.Unwindable: {internalPath + "sql", internalPath + "pgwire", internalPath + "sqlhttp"},
	thread.Disposable: {
		internalPath + "sql/builtins", internalPath + "sql/catalog", internalPath + "sql/ddl", internalPath + "sql/deparse",
		internalPath + "sql/copyformat", internalPath + "sql/settings",
		internalPath + "sql/parser", internalPath + "sql/pgcatalog", internalPath + "sql/plan", internalPath + "sql/planner",
		internalPath + "sql/binder", internalPath + "sql/types",
	},
	thread.Library: {
		"bytes", "cmp", "crypto/hmac", "crypto/internal/fips140/hmac", "crypto/internal/fips140/sha256", "crypto/internal/fips140/sha512",
		"crypto/md5", "crypto/sha1", "crypto/sha256", "crypto/sha512", "encoding/base64", "encoding/hex", "fmt",
		"internal/bytealg", "internal/strconv", "internal/stringslite", "maps", "math", "regexp", "slices", "sort", "strconv",
		"strings", "unicode", "github.com/blevesearch/snowballstem", "golang.org/x/crypto/blowfish",
		"golang.org/x/text/encoding/charmap", "golang.org/x/text/transform", "golang.org/x/text/unicode/norm",
		internalPath + "ascii", internalPath + "keys", internalPath + "sqlstate",
	},
	thread.Protected: {"math/rand"},
}

// libraryFunctions matches the Library functions of packages that are Protected otherwise: the runtime's copies and
// comparisons, which is where a loop over large values spends its time, and the decoding and cloning of syntax trees.
var libraryFunctions = regexp.MustCompile(`^(runtime\.(memmove|memclrNoHeapPointers|growslice|concatstring.|slicebytetostring|stringtoslicebyte)|` +
	`(cmp|count|index|indexbyte|memeq)body|google\.golang\.org/protobuf/(proto|internal/impl)\..*([uU]nmarshal|consume|merge|Clone|OneofFieldCoders\.func)\w*(-fm|\[.*)?)$`)

// lockingFunction is the one function of a Library package that holds a mutex.
const lockingFunction = "math/big.divisors"

func classifyPackage(path string) (class thread.Class) {
	matchedLength := 0
	for candidate, prefixes := range packageClasses {
		for _, prefix := range prefixes {
			if rest, hasPrefix := strings.CutPrefix(path, prefix); hasPrefix && len(prefix) > matchedLength && (rest == "" || rest[0] == '/') {
				class, matchedLength = candidate, len(prefix)
			}
		}
	}
	return class
}

var getInterrupter = sync.OnceValues(func() (*thread.Interrupter, error) {
	classes := map[string]thread.Class{}
	return thread.NewInterrupter(func(name string) thread.Class {
		// Type arguments and receivers contain paths of their own.
		path, _, _ := strings.Cut(name, "[")
		directoryLength := strings.LastIndexByte(path, '/') + 1
		packageName, _, _ := strings.Cut(path[directoryLength:], ".")
		path = path[:directoryLength+len(packageName)]
		class, isKnown := classes[path]
		if !isKnown {
			class = classifyPackage(path)
			classes[path] = class
		}
		if name == lockingFunction {
			return thread.Protected
		} else if (path == "runtime" || path == name || strings.Contains(path, "protobuf")) && libraryFunctions.MatchString(name) {
			return thread.Library
		}
		return class
	})
})

// ErrDisconnected ends the statement and the session of a client that has gone.
var ErrDisconnected = &sqlstate.Error{
	Severity: SeverityFatal, Code: sqlstate.QueryCanceled, Message: "canceling statement because the client disconnected",
}

// meterOwner implements admission.Owner, whose methods are not part of Session's API.
type meterOwner Session

func (o *meterOwner) CheckClient() {
	if o.options.IsDisconnected != nil && o.options.IsDisconnected() {
		(*Session)(o).Interrupt(ErrDisconnected)
	}
}

func (o *meterOwner) ReportStalledCost(ctx context.Context, cost, statementCost admission.Cost) error {
	if statementCost >= admission.MinExpensiveCost {
		o.tenant.Storage.GetClassifier().AddExpensiveCost(cost)
	}
	if allowance := o.meter.GetCommitAllowance(); allowance > 0 {
		return o.tenant.Storage.ReportRunningCost(ctx, admission.StageLongCommit, cost, max(0, statementCost-allowance))
	}
	return o.tenant.Storage.ReportRunningCost(ctx, admission.StageRunning, cost, statementCost)
}

func (o *meterOwner) GetDatabaseName() string { return o.tenant.Name }

// newBatchMeter returns the meter of a batch of updates of a hot row, which has no client.
func (e *Engine) newBatchMeter(state *tenantState) *admission.Meter {
	meter := admission.NewMeter(e.scheduler, &state.share, state.Memory)
	meter.SetWatchdog(e.watchdog, batchOwner{state})
	return meter
}

// batchOwner implements admission.Owner.
type batchOwner struct{ tenant *tenantState }

func (batchOwner) CheckClient() {}

// ReportStalledCost makes the running statement leave the batch.
func (o batchOwner) ReportStalledCost(_ context.Context, cost, _ admission.Cost) error {
	o.tenant.Storage.Charge(cost)
	return transaction.ErrNotBatched
}

func (o batchOwner) GetDatabaseName() string { return o.tenant.Name }
