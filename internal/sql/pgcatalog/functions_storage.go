package pgcatalog

import (
	"cmp"

	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/sql/builtins"
	"github.com/baltra/baltradb/internal/sql/catalog"
	"github.com/baltra/baltradb/internal/sql/types"
)

func (r *registry) defineStorageFunctions() {
	r.defineRelationSize("pg_relation_size", true, false)
	r.defineRelationSize("pg_table_size", true, false)
	r.defineRelationSize("pg_indexes_size", false, true)
	r.defineRelationSize("pg_total_relation_size", true, true)
	r.define("pg_database_size", types.Int8, func(c call) (any, error) {
		if err := checkDatabaseName(c, c.getText(0)); err != nil {
			return nil, err
		}
		return measureDatabase(c)
	}, types.Name)
	r.define("pg_database_size", types.Int8, func(c call) (any, error) {
		if c.getOID(0) != databaseOID {
			return nil, nil
		}
		return measureDatabase(c)
	}, types.Oid)
	r.defineSet("baltradb_check_indexes", []types.Field{{Name: "problem", Type: types.Text}}, checkIndexes).Volatility = builtins.Volatile
	r.define("pg_tablespace_location", types.Text, returnConstant(""), types.Oid)
	r.define("pg_sequence_last_value", types.Int8, getLastSequenceValue, types.RegClass)
}

// storageSizer is implemented by a session that can read its database's usage.
type storageSizer interface{ GetStorageSize() (int64, error) }

func measureDatabase(c call) (any, error) {
	if sizer, ok := c.Session.(storageSizer); ok {
		return sizer.GetStorageSize()
	}
	return nil, nil
}

// defineRelationSize adds a function that returns the bytes of a relation's keys and values. It reads them, because
// storage counts bytes only per database.
func (r *registry) defineRelationSize(name string, countsOwn, countsIndexes bool) {
	r.define(name, types.Int8, func(c call) (any, error) {
		relation := c.Catalog.GetRelation(c.getOID(0))
		if !relation.Exists() {
			return nil, nil
		}
		var indexes []*catalog.Index
		switch table := relation.Table; {
		case relation.Index != nil:
			// The primary index is the table, and is counted as that.
			indexes = choose(countsOwn && relation.Index != table.Primary, []*catalog.Index{relation.Index}, nil)
		case table != nil && table.Primary != nil:
			indexes = append(choose(countsOwn, []*catalog.Index{table.Primary}, nil), choose(countsIndexes, table.Indexes, nil)...)
		}
		return measureIndexes(c, indexes)
	}, types.RegClass)
}

func measureIndexes(c call, indexes []*catalog.Index) (size int64, err error) {
	for _, index := range indexes {
		err := scanIndex(c, index, func(key, value []byte) error {
			size += int64(len(key) + len(value))
			return nil
		})
		if err != nil {
			return 0, err
		}
	}
	return size, nil
}

// scanIndex calls visit for each stored entry and entry list of index.
func scanIndex(c call, index *catalog.Index, visit func(key, value []byte) error) error {
	for _, id := range index.ListIDs() {
		if err := scanSpan(c, keys.MakeIndexSpan(id), visit); err != nil {
			return err
		}
	}
	return nil
}

func scanSpan(c call, span keys.Span, visit func(key, value []byte) error) error {
	reads := []kv.Read{{Start: span.Start, End: span.End}}
	for hasMore := true; hasMore; {
		results, err := c.Txn.Read(c.StatementContext, reads, kv.ReadOptions{})
		if err != nil {
			return err
		}
		for _, pair := range results[0].Pairs {
			if err := cmp.Or(visit(pair.Key, pair.Value), c.Meter.Step(1)); err != nil {
				return err
			}
		}
		hasMore = reads[0].Advance(results[0])
	}
	return nil
}

func getLastSequenceValue(c call) (any, error) {
	sequence := c.Catalog.GetSequence(c.getOID(0))
	if sequence == nil {
		return nil, nil
	} else if err := c.CheckPrivilege(sequence, catalog.PrivilegeSelect|catalog.PrivilegeUsage); err != nil {
		return nil, err
	}
	state, err := c.Txn.GetSequence(c.StatementContext, sequence.ID)
	return choose[any](state.IsCalled, state.LastValue, nil), err
}
