package pgimport

import (
	"context"
	"slices"
	"strings"
)

// A routineReference is a name in the body of a source's function that PostgreSQL or an extension defines.
type routineReference struct {
	// Routine is a signature. Kind is "function", "notification", or the type that looks Name up.
	Routine, Kind, Name string
}

// checkFunctions reports the functions that the target has accepted, but that would fail or have no effect when they are called.
func (l *loader) checkFunctions(ctx context.Context) error {
	if len(l.schema.functions) == 0 {
		return nil
	}
	if err := l.checkReferences(ctx); err != nil {
		return err
	}
	// pg_dump turns this check off, because a body can name a later object.
	setup := `BEGIN; SET LOCAL check_function_bodies = on; SET LOCAL row_security = on; SET LOCAL search_path TO DEFAULT`
	for _, setting := range l.source.Settings {
		if setting.Name == "search_path" && (setting.Role == "" || setting.Role == l.source.findOwnerLogin(l.record.Name)) {
			setup += "; SELECT pg_catalog.set_config('search_path', " + quoteLiteral(setting.Value) + ", true)"
		}
	}
	if err := execute(ctx, l.target, setup, "SAVEPOINT batch"); err != nil {
		return err
	}
	rejections, err := l.tryStatements(ctx, l.schema.functions)
	if err != nil {
		return err
	}
	for _, rejection := range rejections {
		l.differences.add(KindFunctions, "a call would fail: %v", rejection)
	}
	return execute(ctx, l.target, "ROLLBACK")
}

func (l *loader) checkReferences(ctx context.Context) error {
	if len(l.source.RoutineReferences) == 0 {
		return nil
	}
	var names []string
	for _, reference := range l.source.RoutineReferences {
		names = append(names, quoteLiteral(reference.Name))
	}
	results, err := l.target.Exec(ctx, "SELECT proname FROM pg_catalog.pg_proc WHERE proname IN ("+strings.Join(slices.Compact(names), ", ")+")").ReadAll()
	if err != nil {
		return err
	}
	for _, reference := range l.source.RoutineReferences {
		switch reference.Kind {
		case "notification":
			l.differences.add(KindFunctions, "%s uses %s, but no session can LISTEN", reference.Routine, reference.Name)
		case "regconfig", "regtype":
			noun := map[string]string{"regconfig": "text search configuration", "regtype": "type"}[reference.Kind]
			if err := execute(ctx, l.target, "SELECT "+quoteLiteral(reference.Name)+"::pg_catalog."+reference.Kind); isTransient(err) {
				return err
			} else if err != nil {
				l.differences.add(KindFunctions, "%s uses %s %s, which is not supported", reference.Routine, noun, reference.Name)
			}
		default:
			if !slices.ContainsFunc(results[0].Rows, func(row [][]byte) bool { return string(row[0]) == reference.Name }) {
				l.differences.add(KindFunctions, "%s calls %s, which is not supported", reference.Routine, reference.Name)
			}
		}
	}
	return nil
}
