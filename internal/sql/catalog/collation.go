package catalog

import (
	"strings"

	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/sql/types/collation"
)

// DefaultCollation is the name of the database's collation.
const DefaultCollation = "default"

// Collations are the accepted collations. PostgreSQL gives those from 12400 on other OIDs on each host.
var Collations = []NamedOID{
	{100, DefaultCollation}, {811, "pg_c_utf8"}, {950, "C"}, {951, "POSIX"}, {962, "ucs_basic"}, {963, "unicode"},
	{12400, "en_US.utf8"}, {12401, "en_US"}, {12402, "und-x-icu"}, {12403, "en-x-icu"}, {12404, "en-US-x-icu"},
}

// FindCollation returns the OID of the named collation, or 0.
func FindCollation(name string) OID { return FindOID(Collations, name) }

// GetDefaultOrder returns the order of the default collation, which is fixed at the database's creation.
func (c *Catalog) GetDefaultOrder() collation.Order { return c.counters.defaultOrder }

// MakeInitialRecord returns the only stored pair of a new database whose default collation has the given order.
func MakeInitialRecord(defaultOrder collation.Order) kv.Pair {
	stored := initialCounters
	stored.defaultOrder = defaultOrder
	return kv.Pair{Key: CountersKey, Value: []byte(encodeRecord(recordCounters, stored.code))}
}

// ChooseKeyOrder returns the Order for a new key of an index of t, whose other fields are set. Only the strings of a B-tree are collated.
func (c *Catalog) ChooseKeyOrder(t *Table, index *Index, key *IndexKey) collation.Order {
	keyType := key.Type
	if index.Method != MethodBTree || keyType.Element != nil || !keyType.IsCollatable() || strings.HasSuffix(key.OperatorClass, "_pattern_ops") {
		return collation.CodePoints
	} else if key.ColumnID != 0 {
		keyType = t.GetColumn(key.ColumnID).GetCollatedType()
	}
	return keyType.WithCollation(collation.Lookup(key.Collation)).GetTextOrder(c.GetDefaultOrder())
}

func (t *Table) hasCollatedKeys() bool {
	for index := range t.IterateIndexes() {
		for _, key := range index.Keys {
			if key.Order != collation.CodePoints {
				return true
			}
		}
	}
	return false
}

func (t *Table) codeKeyOrders(c *coder) {
	for index := range t.IterateIndexes() {
		for i := range index.Keys {
			c.codeOrder(&index.Keys[i].Order)
		}
	}
}

func (c *coder) codeOrder(order *collation.Order) {
	codeInteger(c, order)
	if *order >= collation.OrderCount {
		c.fail("text order %d is from a later release", *order)
	}
}
