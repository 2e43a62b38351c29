package ddl

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/sql/catalog"
	"github.com/baltra/baltradb/internal/sql/table"
	"github.com/baltra/baltradb/internal/sql/types"
	"github.com/baltra/baltradb/internal/sqlstate"
)

// repairRemainingOwners handles each index ID that several objects had in before, and that the statement has left to one table or
// index. Statements on that one are no longer refused, but its span still has the keys of the others. A sequence reads only its own key.
func (e *executor) repairRemainingOwners(before *catalog.Catalog) error {
	for _, id := range before.ListSharedIndexIDs() {
		owners := e.Catalog.ListIndexIDOwners(id)
		if len(owners) != 1 || owners[0].Table == nil {
			continue
		}
		err := e.editTable(owners[0].Table, func(t *tableEditor) error {
			ownsRows := owners[0].Index == nil
			for _, index := range t.table.Indexes {
				if index.IsStored() && (ownsRows || index.ID == id) {
					index.IsInvalid = true
					t.addWarning(`index "%s" is invalid until you run REINDEX INDEX`, index.Name)
				}
			}
			if !ownsRows {
				return nil
			}
			t.addWarning(`table "%s" no longer shares its storage; delete any rows that came from another table`, t.table.Name)
			return t.discardUnreadablePairs()
		})
		if err != nil {
			return err
		}
	}
	return nil
}

func (e *executor) addWarning(format string, args ...any) {
	e.notices = append(e.notices, &sqlstate.Error{Severity: "WARNING", Code: sqlstate.Warning, Message: fmt.Sprintf(format, args...)})
}

// discardUnreadablePairs moves the rows to a new index ID if their span also has pairs that cannot be rows of the table: index entries,
// the state of a sequence, or rows with other column types. It evaluates no constraint or expression, which could fail the statement.
func (t *tableEditor) discardUnreadablePairs() error {
	old := t.getSaved()
	if err := t.lockTables(old); err != nil {
		return err
	}
	span, decoder, row := keys.MakeIndexSpan(old.Primary.ID), table.NewRowDecoder(old), make([]types.Datum, len(old.Columns))
	isRow := func(pair kv.Pair) bool {
		if bytes.Equal(pair.Key, span.Start) || decoder.Decode(pair.Value, row) != nil {
			return false
		}
		for position, value := range row {
			if !old.Columns[position].Type.CanRepresent(value) {
				return false
			}
		}
		return true
	}
	hasOnlyRows := true
	err := t.scanPairs(span, func(pair kv.Pair) error {
		hasOnlyRows = hasOnlyRows && isRow(pair)
		return nil
	})
	if err != nil || hasOnlyRows {
		return err
	}
	if t.table.Primary.ID, err = t.allocateIndexID(&old.Header); err != nil {
		return err
	}
	t.Txn.DropSpan(span)
	prefix := keys.AppendIndexID(nil, t.table.Primary.ID)
	return t.scanPairs(span, func(pair kv.Pair) error {
		if !isRow(pair) {
			return nil
		}
		return t.Txn.Create(slices.Concat(prefix, pair.Key[len(span.Start):]), pair.Value)
	})
}

// scanPairs calls visit for each pair of span.
func (e *executor) scanPairs(span keys.Span, visit func(kv.Pair) error) error {
	for read := (kv.Read{Start: span.Start, End: span.End}); ; {
		results, err := e.Txn.Read(e.StatementContext, []kv.Read{read}, kv.ReadOptions{})
		if err != nil {
			return err
		}
		for _, pair := range results[0].Pairs {
			if err := e.Meter.Step(stepsPerObject); err != nil {
				return err
			}
			if err := visit(pair); err != nil {
				return err
			}
		}
		if !read.Advance(results[0]) {
			return nil
		}
	}
}
