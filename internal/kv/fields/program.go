package fields

import "github.com/baltra/baltradb/internal/codec"

// The limits of a program, which bound its work per row.
const (
	MaxTestCount   = 64
	MaxOperandSize = 256
)

// Outcomes is a set of results of testing one field.
type Outcomes uint8

// The outcomes. A value that cannot be compared with the operand has Less, Equal and Greater.
const (
	Less Outcomes = 1 << iota
	Equal
	Greater
	Null
	Absent

	NotNull = Less | Equal | Greater
)

// Test passes a row if one of its field's outcomes is in Passing.
type Test struct {
	FieldID uint64
	Passing Outcomes
	// Operand is a value. Integers, decimals and floats compare by magnitude, and byte strings by their bytes.
	Operand []byte
	// IsSubstring makes the outcome for a byte string Equal if it contains the operand's bytes, and otherwise Less.
	IsSubstring bool
	// IgnoresCase searches for a substring in the lowercased field, which must be ASCII to be comparable.
	IgnoresCase bool
	// EndsClause is set on the last of a run of alternative tests.
	EndsClause bool
}

// Projection is what a packed result keeps of each row.
type Projection struct {
	// FieldIDs is ascending.
	FieldIDs []uint64
	// HasKey puts the row's key, with its length, before the row.
	HasKey bool
	// Layout, if it has columns, replaces the row of each index entry by one that is built from the key.
	Layout KeyLayout
}

// IsEmpty reports whether nothing is kept, so that rows are only counted.
func (p *Projection) IsEmpty() bool { return len(p.FieldIDs) == 0 && !p.HasKey }

// AppendProgram appends the program that passes the rows that pass one test of every clause.
func AppendProgram(buffer []byte, tests []Test, projection Projection) []byte {
	buffer = appendKeyLayout(codec.AppendBool(buffer, projection.HasKey), &projection.Layout)
	buffer = codec.AppendUint(buffer, len(tests))
	for _, test := range tests {
		buffer = codec.AppendBytes(codec.AppendUint(codec.AppendUint(buffer, test.FieldID), test.Passing), test.Operand)
		buffer = codec.AppendBool(codec.AppendBool(codec.AppendBool(buffer, test.IsSubstring), test.IgnoresCase), test.EndsClause)
	}
	for _, id := range projection.FieldIDs {
		buffer = codec.AppendUint(buffer, id)
	}
	return buffer
}

func readTest(decoder *codec.Decoder) Test {
	return Test{
		FieldID: decoder.ReadUint(), Passing: Outcomes(decoder.ReadUint()), Operand: decoder.ReadBytes(),
		IsSubstring: decoder.ReadBool(), IgnoresCase: decoder.ReadBool(), EndsClause: decoder.ReadBool(),
	}
}
