package jsonb

import (
	"strings"
	"unsafe"

	"github.com/baltra/baltradb/internal/sql/types/decimal"
	"github.com/baltra/baltradb/internal/sqlstate"
)

const (
	// MaxDepth is the deepest nesting of arrays and objects.
	MaxDepth = 1000
	// maxNumberGrowth bounds the digits that exponents, as in 1e100000, add to one document.
	maxNumberGrowth = 16 << 20
	// Each container copies its content, so parsing costs the size times the depth. These bound it.
	maxAverageDepth = 32
	freeCopySize    = 256 << 20
	// An open array encodes each segmentLength elements as one, because a Member can have 16 times the size of its text.
	segmentLength = 256
	// reservationInterval is the number of entries between two calls of parser.reserve.
	reservationInterval = 4096
)

func newDepthError() error {
	return sqlstate.Errorf(sqlstate.StatementTooComplex, "stack depth limit exceeded").
		WithDetail("JSON values can be nested %d levels deep.", MaxDepth)
}

// parser validates JSON text and, if builds is set, encodes it.
type parser struct {
	scanner
	builds       bool
	depth        int
	numberGrowth int
	copiedSize   int
	members      []Member // A stack of the open containers' entries.
	// visit, if set, receives the text of each entry of the outermost container.
	visit func(key, text string)
	// reserve is that of ParseCharged, or nil.
	reserve    func(size int) error
	entryCount int
}

// Parse is the input function of jsonb.
func Parse(text string) (Value, error) { return ParseCharged(text, nil) }

// ParseCharged is Parse that passes its growing memory use to reserve, unless that is nil, and ends with the error of reserve.
func ParseCharged(text string, reserve func(size int) error) (Value, error) {
	p := parser{scanner: scanner{text: text}, builds: true, reserve: reserve}
	return p.parseDocument()
}

// Validate is the input function of json, which keeps the text.
func Validate(text string) error {
	p := parser{scanner: scanner{text: text}}
	_, err := p.parseDocument()
	return err
}

// VisitText calls visit with the unparsed text of each member or element of a json value, in order.
func VisitText(text string, visit func(key, text string)) error {
	p := parser{scanner: scanner{text: text}, visit: visit}
	_, err := p.parseDocument()
	return err
}

// GetTextKind returns the kind of valid JSON text.
func GetTextKind(text string) Kind {
	switch strings.TrimSpace(text)[0] {
	case '{':
		return KindObject
	case '[':
		return KindArray
	case '"':
		return KindString
	case 't', 'f':
		return KindBool
	case 'n':
		return KindNull
	}
	return KindNumber
}

func (p *parser) parseDocument() (Value, error) {
	if err := p.advance(); err != nil {
		return "", err
	}
	value, err := p.parseValue()
	if err == nil {
		err = p.advance()
	}
	if err == nil && p.kind != tokenEnd {
		err = p.newExpectationError("end of input")
	}
	return value, err
}

// parseValue parses the value that starts at the current token, and stops at its last token.
func (p *parser) parseValue() (Value, error) {
	switch {
	case p.kind == '{':
		return p.parseContainer(KindObject, '}')
	case p.kind == '[':
		return p.parseContainer(KindArray, ']')
	case p.kind != tokenString && p.kind != tokenNumber && p.kind != tokenKeyword:
		return "", p.newExpectationError("JSON value")
	case !p.builds:
		return "", nil
	case p.kind == tokenString:
		text, err := p.getString()
		return NewString(text), err
	case p.kind == tokenNumber:
		return p.parseNumber()
	case p.getToken() == "null":
		return Null, nil
	}
	return NewBool(p.getToken() == "true"), nil
}

func (p *parser) parseNumber() (Value, error) {
	number, err := decimal.Parse(p.getToken())
	if err != nil {
		return "", err
	}
	value := NewNumber(number)
	if p.numberGrowth += len(value.GetText()) - len(p.getToken()); p.numberGrowth > maxNumberGrowth {
		return "", sqlstate.Errorf(sqlstate.ProgramLimitExceeded,
			"exponents expand the numbers of a jsonb value by more than %d digits", maxNumberGrowth).MarkRestriction()
	}
	return value, nil
}

func (p *parser) parseContainer(kind Kind, closer byte) (Value, error) {
	if p.depth++; p.depth > MaxDepth {
		return "", newDepthError()
	}
	base, segmentCount := len(p.members), 0
	if err := p.advance(); err != nil {
		return "", err
	}
	if kind == KindObject && p.kind != closer && p.kind != tokenString {
		return "", p.newExpectationError(`string or "}"`)
	}
	for hasEntry := p.kind != closer; hasEntry; {
		if err := p.parseEntry(kind); err != nil {
			return "", err
		}
		if start := base + segmentCount; kind == KindArray && len(p.members)-start == segmentLength {
			p.members = append(p.members[:start], Member{Value: NewArrayOfValues(p.members[start:])})
			segmentCount++
		}
		if hasEntry = p.kind == ','; hasEntry {
			if err := p.advance(); err != nil {
				return "", err
			}
		} else if p.kind != closer {
			return "", p.newExpectationError(`"," or "` + string(closer) + `"`)
		}
	}
	entries := p.members[base:]
	p.members, p.depth = p.members[:base], p.depth-1
	switch {
	case !p.builds:
		return "", nil
	case kind == KindObject:
		return NewObject(entries), nil
	}
	return joinSegments(entries[:segmentCount], entries[segmentCount:]), nil
}

// joinSegments returns the array of the elements of segments, each of which has segmentLength, and of the values of rest.
func joinSegments(segments, rest []Member) Value {
	segmentedCount := len(segments) * segmentLength
	return newContainer(KindArray, segmentedCount+len(rest), func(i int) string {
		if i < segmentedCount {
			return string(segments[i/segmentLength].Value.getEntry(i % segmentLength))
		}
		return string(rest[i-segmentedCount].Value)
	})
}

// chargeEntry counts an entry. The encoding exists twice when the outermost container ends, and members while it grows.
func (p *parser) chargeEntry() error {
	const offsetsSize = 6
	if p.entryCount++; p.reserve == nil || p.entryCount%reservationInterval != 0 {
		return nil
	}
	return p.reserve(2*(p.end+p.numberGrowth+cap(p.members)*int(unsafe.Sizeof(Member{}))) + offsetsSize*p.entryCount)
}

// parseEntry parses one element or member, and advances to the token after it.
func (p *parser) parseEntry(kind Kind) (err error) {
	var member Member
	if kind == KindObject {
		if member.Key, err = p.parseKey(); err != nil {
			return err
		}
	}
	start := p.start
	if member.Value, err = p.parseValue(); err != nil {
		return err
	}
	if p.copiedSize += len(member.Value); p.copiedSize > freeCopySize+maxAverageDepth*len(p.text) {
		return sqlstate.Errorf(sqlstate.ProgramLimitExceeded, "a jsonb value of %d bytes is nested too deeply", len(p.text)).MarkRestriction()
	}
	if p.builds {
		if err := p.chargeEntry(); err != nil {
			return err
		}
		p.members = append(p.members, member)
	} else if p.visit != nil && p.depth == 1 {
		p.visit(member.Key, p.text[start:p.end])
	}
	return p.advance()
}

// parseKey parses a key and its colon, and advances to the value.
func (p *parser) parseKey() (key string, err error) {
	if p.kind != tokenString {
		return "", p.newExpectationError("string")
	}
	if p.builds || p.visit != nil {
		if key, err = p.getString(); err != nil {
			return "", err
		}
	}
	if err := p.advance(); err != nil {
		return "", err
	}
	if p.kind != ':' {
		return "", p.newExpectationError(`":"`)
	}
	return key, p.advance()
}
