package message

import (
	"bytes"
	"slices"

	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/kv/fields"
)

// RowTemplate has the locks and conditions of a new row in which kv.SequencePlaceholder stands for a sequence value.
type RowTemplate struct {
	// Locks are those of single keys.
	Locks      []Lock
	Conditions []Mutation
}

func codeRowTemplate(c *coder, template *RowTemplate) {
	codeRecords(c, 1, &template.Locks, codeLock)
	codeRecords(c, 2, &template.Conditions, codeMutation)
}

var placeholderKey, placeholderField = fields.AppendIntKey(nil, kv.SequencePlaceholder), fields.AppendInteger(nil, kv.SequencePlaceholder)

var descendingPlaceholderKey = complementBytes(placeholderKey)

func complementBytes(key []byte) []byte {
	complement := make([]byte, len(key))
	for index := range key {
		complement[index] = ^key[index]
	}
	return complement
}

// SubstituteValue returns a copy with value in place of the placeholder's encodings in a key and in a row.
// Other data can have the same bytes, so the coordinator compares the result with the row that it writes.
func (t *RowTemplate) SubstituteValue(value int64) *RowTemplate {
	key, field := fields.AppendIntKey(nil, value), fields.AppendInteger(nil, value)
	descendingKey := complementBytes(key)
	substituteKey := func(template []byte) []byte {
		return bytes.ReplaceAll(bytes.ReplaceAll(template, placeholderKey, key), descendingPlaceholderKey, descendingKey)
	}
	row := &RowTemplate{Locks: slices.Clone(t.Locks), Conditions: slices.Clone(t.Conditions)}
	for index := range row.Locks {
		lock := &row.Locks[index]
		lock.Span.Start, lock.After = substituteKey(lock.Span.Start), bytes.ReplaceAll(lock.After, placeholderField, field)
	}
	for index := range row.Conditions {
		row.Conditions[index].Key = substituteKey(row.Conditions[index].Key)
	}
	return row
}
