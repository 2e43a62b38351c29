package types

import (
	"encoding/binary"
	"math"
	"strings"

	"github.com/baltra/baltradb/internal/sqlstate"
)

// A point or a cube is a byte string of big-endian coordinates in double precision. This is a stored format, and the
// binary format of a point.
const coordinateSize = 8

func newCoordinates(coordinates ...float64) Datum {
	data := make([]byte, 0, coordinateSize*len(coordinates))
	for _, coordinate := range coordinates {
		data = Float8.AppendBinary(data, NewFloat(coordinate))
	}
	return NewBytes(data)
}

func (d Datum) getCoordinate(index int) float64 {
	return math.Float64frombits(binary.BigEndian.Uint64(d.GetBytes()[coordinateSize*index:]))
}

// NewPoint returns a point.
func NewPoint(x, y float64) Datum { return newCoordinates(x, y) }

// GetPoint returns the values passed to NewPoint.
func (d Datum) GetPoint() (x, y float64) { return d.getCoordinate(0), d.getCoordinate(1) }

// parseCoordinates reads at most maxCount numbers from list, a part of the input text of type t.
func (t *Type) parseCoordinates(list, text string, maxCount int) (coordinates []float64, err error) {
	if strings.Count(list, ",") >= maxCount {
		return nil, t.newInputError(text)
	}
	for item := range strings.SplitSeq(list, ",") {
		value, err := Float8.parseFloat(item)
		if sqlstate.HasCode(err, sqlstate.InvalidTextRepresentation) {
			return nil, t.newInputError(text)
		} else if err != nil {
			return nil, err
		}
		coordinates = append(coordinates, value.GetFloat())
	}
	return coordinates, nil
}

// cutBrackets trims whitespace, and then removes the two characters of brackets if they enclose text.
func cutBrackets(text, brackets string) (content string, isEnclosed bool) {
	if text = trimSpace(text); len(text) >= 2 && text[0] == brackets[0] && text[len(text)-1] == brackets[1] {
		return text[1 : len(text)-1], true
	}
	return text, false
}

func parsePoint(text string) (Datum, error) {
	list, _ := cutBrackets(text, "()")
	coordinates, err := Point.parseCoordinates(list, text, 2)
	if err == nil && len(coordinates) != 2 {
		err = Point.newInputError(text)
	}
	return newCoordinates(coordinates...), err
}

func appendCoordinates(settings *Settings, output []byte, separator string, coordinates ...float64) []byte {
	output = append(output, '(')
	for i, coordinate := range coordinates {
		if i > 0 {
			output = append(output, separator...)
		}
		output = Float8.appendFloat(settings, output, coordinate)
	}
	return append(output, ')')
}
