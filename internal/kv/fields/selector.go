package fields

import (
	"bytes"
	"encoding/binary"
	"slices"
	"time"

	"github.com/baltra/baltradb/internal/ascii"
	"github.com/baltra/baltradb/internal/codec"
)

// Selector runs a program. It is not safe for concurrent use.
type Selector struct {
	tests      []loadedTest
	Projection Projection
	// testedIDs is ascending.
	testedIDs []uint64
	locations []Location
	builder   rowBuilder
	// rowSearchTime is the modelled time of the substring searches in the last row, in nanoseconds.
	rowSearchTime int
}

// loadedTest is a test with its operand decoded.
type loadedTest struct {
	Test
	// slot is the index of the field in Selector.testedIDs.
	slot    int
	class   class
	integer int64
	float   float64
	decimal decimal
	bytes   []byte
	// lowercased is a buffer for IgnoresCase.
	lowercased []byte
}

// Load replaces the selector's program, and reuses its buffers. The selector aliases program.
func (s *Selector) Load(program []byte) error {
	decoder := codec.NewDecoder(program)
	s.tests, s.testedIDs, s.Projection = s.tests[:0], s.testedIDs[:0], Projection{FieldIDs: s.Projection.FieldIDs[:0], HasKey: decoder.ReadBool()}
	s.builder.load(&decoder)
	for range decoder.ReadCount() {
		test := readTest(&decoder)
		if _, end := LocatePayload(test.Operand); end != len(test.Operand) || end > MaxOperandSize || len(s.tests) == MaxTestCount {
			return codec.ErrMalformed
		}
		s.tests, s.testedIDs = append(s.tests, loadTest(test)), append(s.testedIDs, test.FieldID)
	}
	for decoder.HasMore() {
		s.Projection.FieldIDs = append(s.Projection.FieldIDs, decoder.ReadUint())
	}
	slices.Sort(s.testedIDs)
	s.testedIDs = slices.Compact(s.testedIDs)
	for index := range s.tests {
		s.tests[index].slot = slices.Index(s.testedIDs, s.tests[index].FieldID)
	}
	s.locations = append(s.locations[:0], make([]Location, max(len(s.testedIDs), len(s.Projection.FieldIDs)))...)
	return decoder.Err()
}

func loadTest(test Test) loadedTest {
	loaded := loadedTest{Test: test, class: classes[test.Operand[0]]}
	switch loaded.class {
	case classInteger:
		loaded.integer = readInteger(test.Operand)
	case classFloat:
		loaded.float = readFloat(test.Operand)
	case classDecimal:
		loaded.decimal = readDecimal(test.Operand)
	case classBytes:
		loaded.bytes = getPayload(test.Operand)
	}
	return loaded
}

// GetTestCount returns the number of the program's tests.
func (s *Selector) GetTestCount() int { return len(s.tests) }

// GetSearchTime returns the modelled time of the substring searches of the last Passes.
func (s *Selector) GetSearchTime() time.Duration { return time.Duration(s.rowSearchTime) }

// Passes reports whether row passes the program's filter. A malformed row passes, so that its reader reports it.
func (s *Selector) Passes(row []byte) bool {
	s.rowSearchTime = 0
	if !Locate(row, s.testedIDs, s.locations) {
		return true
	}
	isPassed := false
	for index := range s.tests {
		test := &s.tests[index]
		if !isPassed {
			outcomes := Absent
			if location := &s.locations[test.slot]; location.End != 0 {
				outcomes = s.evaluate(test, row[location.ValueStart:location.End])
			}
			isPassed = outcomes&test.Passing != 0
		}
		if test.EndsClause {
			if !isPassed {
				return false
			}
			isPassed = false
		}
	}
	return true
}

func (s *Selector) evaluate(t *loadedTest, value []byte) Outcomes {
	switch class := classes[value[0]]; {
	case class == classNull:
		return Null
	case class != t.class || class == classOpaque:
		return NotNull
	case class == classInteger:
		return compareNumbers(readInteger(value), t.integer)
	case class == classDecimal:
		return compareDecimals(readDecimal(value), t.decimal)
	case class == classFloat:
		return compareNumbers(readFloat(value), t.float)
	case !t.IsSubstring:
		return compareNumbers(bytes.Compare(getPayload(value), t.bytes), 0)
	}
	return s.searchText(t, getPayload(value))
}

// A search takes about a nanosecond per searchedBytesPerNanosecond bytes, candidateTime more wherever the operand's first
// byte occurs, and at most maxByteTime per byte. Lowercasing adds a nanosecond per byte.
const (
	searchedBytesPerNanosecond = 8
	candidateTime              = 8
	maxByteTime                = 2
	// shortSearchTime covers a search of up to maxShortTextSize bytes.
	shortSearchTime, maxShortTextSize = 12, 64
	// maxRowSearchTime bounds the work that cannot be interrupted. A row that needs more is left to the query node.
	maxRowSearchTime = 250_000
)

func (s *Selector) searchText(t *loadedTest, text []byte) Outcomes {
	if s.rowSearchTime+len(text) > maxRowSearchTime {
		return NotNull
	}
	if t.IgnoresCase {
		var isASCII bool
		s.rowSearchTime += len(text)
		if t.lowercased, isASCII = ascii.AppendLower(t.lowercased[:0], text); !isASCII {
			return NotNull
		}
		text = t.lowercased
	}
	if len(t.bytes) > 0 && len(text) > maxShortTextSize {
		s.rowSearchTime += min(len(text)/searchedBytesPerNanosecond+candidateTime*bytes.Count(text, t.bytes[:1]), maxByteTime*len(text))
	} else {
		s.rowSearchTime += shortSearchTime
	}
	if bytes.Contains(text, t.bytes) {
		return Equal
	}
	return Less
}

// AppendProjection appends the length of row's projection as a varint, and the projection, which is a row. It appends
// nothing for an empty Projection. A malformed row is kept whole.
func (s *Selector) AppendProjection(packed, key, row []byte) []byte {
	if s.Projection.HasKey {
		packed = codec.AppendBytes(packed, key)
	}
	if s.Projection.IsEmpty() {
		return packed
	} else if len(s.Projection.FieldIDs) == 0 {
		return append(packed, 0)
	}
	locations := s.locations[:len(s.Projection.FieldIDs)]
	if !Locate(row, s.Projection.FieldIDs, locations) {
		return codec.AppendBytes(packed, row)
	}
	size := 1
	for index := range locations {
		if location := &locations[index]; location.End != 0 {
			size += location.End - location.Start
		}
	}
	packed = binary.AppendUvarint(packed, uint64(size))
	// Adjacent fields are copied together. The header starts the first run.
	start, end := 0, 1
	for index := range locations {
		location := &locations[index]
		if location.End == 0 {
			continue
		}
		if location.Start != end {
			packed, start = append(packed, row[start:end]...), location.Start
		}
		end = location.End
	}
	return append(packed, row[start:end]...)
}

// SplitPacked returns the first row of a sequence that AppendProjection wrote, and the others. The row is empty if the
// sequence is empty or truncated.
func SplitPacked(packed []byte) (row, rest []byte) {
	if len(packed) > 0 && int(packed[0]) < min(len(packed), 0x80) {
		return packed[1 : 1+packed[0]], packed[1+packed[0]:]
	}
	return splitLongPacked(packed)
}

func splitLongPacked(packed []byte) (row, rest []byte) {
	length, size := binary.Uvarint(packed)
	if size <= 0 || length > uint64(len(packed)-size) {
		return nil, nil
	}
	return packed[size:][:length], packed[size:][length:]
}
