package builtins

import (
	"github.com/baltra/baltradb/internal/sql/builtins/regex"
	"github.com/baltra/baltradb/internal/sql/types"
	"github.com/baltra/baltradb/internal/sql/types/jsonb"
	"github.com/baltra/baltradb/internal/sql/types/jsonpath"
	"github.com/baltra/baltradb/internal/sqlstate"
)

func registerJSONPath(r *registry) {
	const parameters = "(target jsonb, path jsonpath, vars jsonb = {}, silent bool = false) "
	exists := func(items []jsonb.Value, hasFailed, _ bool) (datum, error) {
		if hasFailed {
			return types.Null, nil
		}
		return types.NewBool(len(items) > 0), nil
	}
	r.add("jsonb_path_exists jsonb_path_exists_tz"+parameters+"bool", queryPath(true, exists))
	r.add("@?(jsonb, jsonpath) bool", queryPath(true, exists))
	r.add("jsonb_path_match jsonb_path_match_tz"+parameters+"bool", queryPath(false, getPredicateResult))
	r.add("@@(jsonb, jsonpath) bool", queryPath(false, getPredicateResult))
	r.add("jsonb_path_query_array jsonb_path_query_array_tz"+parameters+"jsonb", queryPath(false, func(items []jsonb.Value, _, _ bool) (datum, error) {
		array := jsonb.NewArray(items)
		return types.NewJSONB(array), array.CheckDepth()
	}))
	r.add("jsonb_path_query_first jsonb_path_query_first_tz"+parameters+"jsonb", queryPath(false, func(items []jsonb.Value, _, _ bool) (datum, error) {
		if len(items) == 0 {
			return types.Null, nil
		}
		return types.NewJSONB(items[0]), nil
	}))
	r.add("jsonb_path_query jsonb_path_query_tz"+parameters+"setof jsonb", adaptRows(func(ctx *Context, args []datum) (RowIterator, error) {
		items, _, err := evaluatePath(ctx, args, false)
		if err != nil {
			return nil, err
		}
		return iterateList(ctx, len(items), func(index int, row []datum) error {
			row[0] = types.NewJSONB(items[index])
			return nil
		})
	}))
}

// isSilentPathCall reports whether the arguments are an operator's, or set silent.
func isSilentPathCall(args []datum) bool { return len(args) == 2 || args[3].GetBool() }

func queryPath(needsOnlyOne bool, finish func(items []jsonb.Value, hasFailed, isSilent bool) (datum, error)) Implementation {
	return adaptScalar(func(ctx *Context, args []datum) (datum, error) {
		items, hasFailed, err := evaluatePath(ctx, args, needsOnlyOne)
		if err != nil {
			return types.Null, err
		}
		return finish(items, hasFailed, isSilentPathCall(args))
	})
}

func getPredicateResult(items []jsonb.Value, _, isSilent bool) (datum, error) {
	switch {
	case len(items) == 1 && items[0].GetKind() == jsonb.KindBool:
		return types.NewBool(items[0] == jsonb.True), nil
	case isSilent || len(items) == 1 && items[0] == jsonb.Null:
		return types.Null, nil
	}
	return types.Null, sqlstate.Errorf(sqlstate.SingletonSQLJSONItemRequired, "single boolean result is expected")
}

// evaluatePath returns the items up to the first error. hasFailed reports an error that was suppressed.
func evaluatePath(ctx *Context, args []datum, needsOnlyOne bool) (items []jsonb.Value, hasFailed bool, err error) {
	path, err := ctx.paths.get(args[1].GetText(), jsonpath.Parse)
	if err != nil {
		return nil, false, err
	}
	var variables jsonb.Value
	if len(args) > 2 {
		if variables = args[2].GetJSONB(); variables.GetKind() != jsonb.KindObject {
			return nil, false, newJSONError(`"vars" argument is not an object`)
		}
	}
	items, err = path.Evaluate(pathHost{ctx}, args[0].GetJSONB(), variables, needsOnlyOne)
	if jsonpath.IsSuppressible(err) && isSilentPathCall(args) {
		return items, true, nil
	}
	return items, false, err
}

// pathHost implements jsonpath.Host.
type pathHost struct{ ctx *Context }

func (h pathHost) Step() error { return h.ctx.Meter.Step(1) }

func (h pathHost) CheckAllocation(size int) error { return h.ctx.checkAllocation(size) }

func (h pathHost) MatchPattern(text, pattern, flags string) (bool, error) {
	var options regex.Options
	options.DotStopsAtNewline = true
	for _, flag := range flags {
		options.IgnoresCase = options.IgnoresCase || flag == 'i'
		options.DotStopsAtNewline = options.DotStopsAtNewline && flag != 's'
		options.AnchorsMatchLines = options.AnchorsMatchLines || flag == 'm'
		options.IsLiteral = options.IsLiteral || flag == 'q'
	}
	compiled, err := regex.Compile(h.ctx.Meter, pattern, options)
	if err != nil {
		return false, err
	}
	return compiled.HasMatch(h.ctx.Meter, text)
}
