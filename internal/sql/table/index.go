package table

import (
	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/sql/catalog"
	"github.com/baltra/baltradb/internal/sql/inverted"
	"github.com/baltra/baltradb/internal/sql/types"
	"github.com/baltra/baltradb/internal/sqlstate"
)

// maxIndexKeySize is PostgreSQL's limit on an index row before compression.
const maxIndexKeySize = 8191

// Expression computes a value from a row.
type Expression func(row []types.Datum) (types.Datum, error)

// Compiler returns the evaluator of an index expression or predicate, given its stored SQL text.
type Compiler func(text string) (Expression, error)

// IndexEncoder derives the entries of one index from rows. It is not safe for concurrent use.
type IndexEncoder struct {
	Index     *catalog.Index
	sources   []keySource
	predicate Expression // Nil unless the index is partial.
	// invertedColumns parallels sources if the index is inverted.
	invertedColumns []inverted.Column
	// rowKeyOffset is the length of the index ID in a row key.
	rowKeyOffset int
	// inputPositions are the columns that the entries depend on.
	inputPositions []int
	// finder is nil unless the keys of old rows are unreliable.
	finder *entryFinder
	values []types.Datum // The key values of the last row passed to GetKeyValues.
}

// keySource is a key column's expression or, if that is nil, its position in the row.
type keySource struct {
	position   int
	expression Expression
}

// NewIndexEncoder returns the encoder of index. It calls compile only for expressions and predicates.
func NewIndexEncoder(definition *catalog.Table, index *catalog.Index, compile Compiler) (*IndexEncoder, error) {
	encoder := &IndexEncoder{
		Index:        index,
		sources:      make([]keySource, len(index.Keys)),
		rowKeyOffset: len(keys.AppendIndexID(nil, definition.Primary.ID)),
		values:       make([]types.Datum, len(index.Keys)),
	}
	var err error
	for i, key := range index.Keys {
		if index.IsInverted() {
			encoder.invertedColumns = append(encoder.invertedColumns, inverted.NewColumn(index, i))
		}
		if key.Expression == "" {
			encoder.sources[i].position = definition.FindColumnByID(key.ColumnID)
		} else if encoder.sources[i].expression, err = compile(key.Expression); err != nil {
			return nil, err
		}
	}
	if index.Predicate != "" {
		encoder.predicate, err = compile(index.Predicate)
	}
	return encoder, err
}

// GetKeyValues returns the key values of row, which are valid until the encoder's next use, or false if a partial
// index omits the row.
func (e *IndexEncoder) GetKeyValues(row []types.Datum) (values []types.Datum, isIndexed bool, err error) {
	if e.predicate != nil {
		if result, err := e.predicate(row); err != nil || !result.GetBool() {
			return nil, false, err
		}
	}
	for i, source := range e.sources {
		if source.expression == nil {
			e.values[i] = row[source.position]
		} else if e.values[i], err = source.expression(row); err != nil {
			return nil, false, err
		}
	}
	return e.values, true, nil
}

// ListColumnPositions returns the positions of the columns that an entry depends on, or nil if an expression may read any.
func (e *IndexEncoder) ListColumnPositions() (positions []int) {
	for _, source := range e.sources {
		if source.expression != nil || e.predicate != nil {
			return nil
		}
		positions = append(positions, source.position)
	}
	return positions
}

// AppendUniqueKey appends the key that row must not share with another row. It appends nothing if the index does not
// constrain the row.
func (e *IndexEncoder) AppendUniqueKey(key []byte, row []types.Datum) ([]byte, error) {
	values, isIndexed, err := e.GetKeyValues(row)
	if !isIndexed || !IsCompleteKey(e.Index, values) {
		return key, err
	}
	return AppendKeyPrefix(key, e.Index, values), nil
}

// encodeEntryKey overwrites key with the key of row's entry. The result is empty if the row has no entry.
func (e *IndexEncoder) encodeEntryKey(key, rowKey []byte, row []types.Datum) ([]byte, error) {
	values, isIndexed, err := e.GetKeyValues(row)
	if !isIndexed {
		return key[:0], err
	}
	key = AppendKeyPrefix(key[:0], e.Index, values)
	if len(key) > maxIndexKeySize {
		return key[:0], sqlstate.Errorf(sqlstate.ProgramLimitExceeded,
			"index row size %d exceeds maximum %d for index \"%s\"", len(key), maxIndexKeySize, e.Index.Name)
	}
	// The primary index passes no rowKey.
	if rowKey != nil && !IsCompleteKey(e.Index, values) {
		key = append(key, rowKey[e.rowKeyOffset:]...)
	}
	return key, nil
}

// setInputPositions enables IsUnaffected. listInputPositions is that of WriterOptions.
func (e *IndexEncoder) setInputPositions(listInputPositions func(text string) []int) {
	for i, source := range e.sources {
		if source.expression == nil {
			e.inputPositions = append(e.inputPositions, source.position)
		} else {
			e.inputPositions = append(e.inputPositions, listInputPositions(e.Index.Keys[i].Expression)...)
		}
	}
	if e.predicate != nil {
		e.inputPositions = append(e.inputPositions, listInputPositions(e.Index.Predicate)...)
	}
}

// IsUnaffected reports whether two rows certainly have equal key values, without evaluating an expression. e must belong to a Writer.
func (e *IndexEncoder) IsUnaffected(oldRow, newRow []types.Datum) bool {
	for _, position := range e.inputPositions {
		if !types.AreIdentical(oldRow[position], newRow[position]) {
			return false
		}
	}
	return true
}
