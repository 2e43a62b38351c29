package pgcatalog

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"hash/maphash"
	"slices"
	"strings"

	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/sql/binder"
	"github.com/baltra/baltradb/internal/sql/catalog"
	"github.com/baltra/baltradb/internal/sql/deparse"
	"github.com/baltra/baltradb/internal/sql/exec"
	"github.com/baltra/baltradb/internal/sql/table"
	"github.com/baltra/baltradb/internal/sql/types"
	"github.com/baltra/baltradb/internal/sqlstate"
)

var digestSeed = maphash.MakeSeed()

// expressionErrorClasses are the SQLSTATE classes that concern one expression, and not the transaction or the node.
var expressionErrorClasses = []string{"22", "23", "2F", "3F", "42", "P0"}

// entryDigest summarizes a set of index entries in constant memory, whatever their order. As a kv.Writer it receives the
// entries that a table.Writer would write.
type entryDigest struct {
	kv.Writer
	// prefix starts the keys of entries, and not those of entry lists.
	prefix     []byte
	entryCount int64
	hashSum    uint64
	// failure is the first error of the index's expressions.
	failure *sqlstate.Error
}

// Put implements kv.Writer.
func (d *entryDigest) Put(key, value []byte) error {
	if bytes.HasPrefix(key, d.prefix) {
		d.entryCount++
	}
	d.hashSum += maphash.Comparable(digestSeed, [2]uint64{maphash.Bytes(digestSeed, key), maphash.Bytes(digestSeed, value)})
	return nil
}

// Create implements kv.Writer.
func (d *entryDigest) Create(key, value []byte) error { return d.Put(key, value) }

// Insert implements kv.Writer.
func (d *entryDigest) Insert(_ context.Context, key, value []byte, _ func() error) error {
	return d.Put(key, value)
}

// checkIndexes implements baltradb_check_indexes. It returns one row for each index that disagrees with its table at
// the transaction's snapshot, and for each index ID that several objects have.
func checkIndexes(c call) (rows [][]any, err error) {
	sharingOIDs := map[catalog.OID]bool{}
	for _, id := range c.Catalog.ListSharedIndexIDs() {
		var names []string
		for _, owner := range c.Catalog.ListIndexIDOwners(id) {
			names = append(names, catalog.Names{Catalog: c.Catalog}.FormatRelation(owner))
			if owner.Table != nil {
				sharingOIDs[owner.Table.OID] = true
			}
		}
		rows = append(rows, []any{fmt.Sprintf("%s share index ID %d, so statements on them are refused. %s",
			strings.Join(names, " and "), id, catalog.SharedIndexIDAdvice)})
	}
	for definition := range catalog.IterateObjects[*catalog.Table](c.Catalog) {
		// The rows of another table may not decode.
		if definition.Primary == nil || !definition.HasIndexes() || sharingOIDs[definition.OID] ||
			c.Access.RoleOID != userRoleOID && !c.Catalog.IsOwner(c.Access.RoleOID, definition) {
			continue
		}
		checker := &indexChecker{call: c, table: definition}
		if err := checker.checkTable(); err != nil {
			return nil, err
		}
		rows = append(rows, checker.problems...)
	}
	return rows, nil
}

// indexChecker checks the indexes of one table.
type indexChecker struct {
	call
	table      *catalog.Table
	evaluators []*exec.Evaluator
	problems   [][]any
}

func (k *indexChecker) addProblem(index *catalog.Index, format string, args ...any) {
	name := getNames(k.Environment).Qualify(k.table.SchemaOID, index.Name, false)
	k.problems = append(k.problems, []any{"index " + name + ": " + fmt.Sprintf(format, args...)})
}

func (k *indexChecker) compileText(text string) (table.Expression, error) {
	expression, err := binder.BindStoredExpression(NewFormatter(k.Environment, deparse.StyleStored).Input, binder.ExpressionSite{Table: k.table}, text)
	if err != nil {
		return nil, err
	}
	evaluator := exec.NewIndexEvaluator(k.Environment, k.table, expression)
	k.evaluators = append(k.evaluators, evaluator)
	return evaluator.Evaluate, nil
}

func (k *indexChecker) checkTable() error {
	defer func() {
		for _, evaluator := range k.evaluators {
			evaluator.Close()
		}
	}()
	expected, err := k.digestRows()
	if err != nil {
		return err
	}
	for i, index := range k.table.Indexes {
		if failure := expected[i].failure; failure != nil {
			k.addProblem(index, "the entry of a row cannot be computed: %s", failure.Message)
			continue
		}
		stored := entryDigest{prefix: expected[i].prefix}
		if err := scanIndex(k.call, index, stored.Put); err != nil {
			return err
		}
		if stored.entryCount != expected[i].entryCount {
			k.addProblem(index, "%d entries are stored, but the table's rows need %d", stored.entryCount, expected[i].entryCount)
		} else if stored.hashSum != expected[i].hashSum {
			k.addProblem(index, "its %d entries differ from those that the table's rows need", stored.entryCount)
		}
	}
	return nil
}

// digestRows checks that each row is stored under its primary key, and returns the expected entries of each of the
// table's secondary indexes.
func (k *indexChecker) digestRows() ([]entryDigest, error) {
	writer, err := table.NewWriter(table.WriterOptions{Reporter: table.Reporter{Table: k.table}, Compile: k.compileText})
	if err != nil {
		return nil, err
	}
	writer.SetSession(table.Viewer{}, k.Meter)
	expected, misplacedCount := make([]entryDigest, len(k.table.Indexes)), 0
	for i, index := range k.table.Indexes {
		expected[i].prefix = keys.AppendIndexID(nil, index.ID)
	}
	var primaryKey []byte
	start := k.Txn.Savepoint()
	err = table.Scan(k.StatementContext, k.Txn, k.Meter, k.table, nil, func(rowKey []byte, row []types.Datum) (err error) {
		if k.table.HasPrimaryKey() {
			if primaryKey, err = writer.GetEncoder(k.table.Primary).AppendUniqueKey(primaryKey[:0], row); !bytes.Equal(primaryKey, rowKey) {
				misplacedCount++
			}
		}
		for i, index := range k.table.Indexes {
			if err == nil && index.IsStored() && expected[i].failure == nil {
				err = writer.InsertIndexEntry(k.StatementContext, &expected[i], writer.GetEncoder(index), rowKey, row)
				// A function that has written must fail the statement, because the checks of its writes may be incomplete.
				if failure, isSQLError := errors.AsType[*sqlstate.Error](err); isSQLError && k.Txn.Savepoint() == start &&
					slices.Contains(expressionErrorClasses, string(failure.Code[:2])) {
					expected[i].failure, err = failure, nil
				}
			}
		}
		return err
	})
	if misplacedCount > 0 {
		k.addProblem(k.table.Primary, "%d rows are not stored under their primary key", misplacedCount)
	}
	return expected, err
}
