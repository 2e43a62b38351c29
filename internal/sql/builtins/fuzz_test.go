package builtins

import (
	"context"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/admission"
	"github.com/baltra/baltradb/internal/clock"
	"github.com/baltra/baltradb/internal/sql/types"
	"github.com/baltra/baltradb/internal/sqlstate"
)

// newTestContext returns a context whose tenant can hold 1 MiB, and whose statement ends with parent.
func newTestContext(parent context.Context) *Context {
	meter := admission.NewMeter(admission.NewScheduler(clock.System, 1), new(admission.Share), admission.NewMemoryAccount(nil, 1<<20))
	meter.Start(parent)
	return &Context{Meter: meter, Session: defaultSession{}}
}

// defaultSession has only the setting that scalar functions read.
type defaultSession struct{ Session }

func (defaultSession) GetSetting(name string) (string, bool) {
	return "english", name == "default_text_search_config"
}

// evaluateOnText calls a scalar function with each argument parsed from the text of the same index, cyclically.
// It returns NULL and no error if an argument is not valid for its parameter.
func evaluateOnText(ctx *Context, function *Function, texts []string) (*Call, datum, error) {
	call, err := ResolveFunction(
		CallSite{ArgumentTypes: function.Parameters, ExplicitVariadic: function.Variadic},
		[]*Function{function},
	)
	if err != nil {
		return nil, types.Null, err
	}
	args := make([]datum, len(function.Parameters))
	for i, parameter := range function.Parameters {
		args[i], err = parameter.ParseText(&ctx.Settings, texts[i%len(texts)])
		if isValid := err == nil; !isValid {
			return call, types.Null, nil
		}
	}
	result, err := call.Eval(ctx, args)
	return call, result, err
}

// FuzzScalarFunctions requires that no arguments cause a panic, an internal error or invalid text.
func FuzzScalarFunctions(f *testing.F) {
	functions := slices.DeleteFunc(append(ListOperators(), ListFunctions()...), func(function *Function) bool {
		return function.Kind != KindScalar || function.Volatility == Volatile || len(function.Parameters) == 0 ||
			function.Name == "current_setting" ||
			function.Result.Is(types.AnyRecord) ||
			slices.ContainsFunc(function.Parameters, func(t *sqlType) bool { return t.Category == types.CategoryPseudo })
	})
	f.Add("2024-02-29 é", "YYYY-MM-DD FMth", "i")
	f.Add("-12.5", "FM9,990.99EEEE", "1")
	f.Add("aé1", `(?<=a)(.)\1*[^\d]{1,2}`, `\1`)
	f.Add(`{"a": [1]}`, "{a,-1}", "2")
	f.Add(`{"a": [1]}`, "$.a[*] ? (@ > 0)", "{}")
	f.Add("The <b>cats</b> ran to a@b.org", "cat <-> !run:*", "MaxWords=2, MinWords=1")
	f.Add("[1,5)", "(,3]", "[]")
	f.Add("1 day", "3", "2147483647")
	f.Fuzz(func(t *testing.T, first, second, third string) {
		texts := []string{first, second, third}
		if types.CheckEncoding(strings.Join(texts, " ")) != nil {
			return
		}
		deadline, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		ctx := newTestContext(deadline)
		for _, function := range functions {
			call, result, err := evaluateOnText(ctx, function, texts)
			if err != nil && deadline.Err() == nil {
				require.NotEqual(t, sqlstate.InternalError, sqlstate.Convert(err).Code, "%s: %v", function.Name, err)
			} else if err == nil && !result.IsNull() {
				require.NoError(t, types.CheckEncoding(call.Result.FormatText(&ctx.Settings, result)), function.Name)
			}
		}
	})
}
