package types

import (
	"math"
	"slices"
	"strings"

	"github.com/baltra/baltradb/internal/sqlstate"
)

const (
	// MaxCubeDimensions is PostgreSQL's limit on the dimensions of a cube.
	MaxCubeDimensions = 100
	// EarthRadius is the radius in meters of the sphere on which the values of type earth lie.
	EarthRadius = 6378168

	// cubePointFlag is set in the binary format's number of dimensions if only one corner follows.
	cubePointFlag = 1 << 31
)

// Corners are the opposite corners of a cube, in any order. They have the same number of dimensions.
type Corners struct{ First, Second []float64 }

// NewCube returns a cube.
func NewCube(corners Corners) Datum {
	return newCoordinates(slices.Concat(corners.First, corners.Second)...)
}

// GetCube returns a copy of the value passed to NewCube.
func (d Datum) GetCube() Corners {
	coordinates := make([]float64, len(d.GetText())/coordinateSize)
	for i := range coordinates {
		coordinates[i] = d.getCoordinate(i)
	}
	return Corners{slices.Clip(coordinates[:len(coordinates)/2]), coordinates[len(coordinates)/2:]}
}

// IsPoint reports whether the corners are equal.
func (c Corners) IsPoint() bool {
	return slices.EqualFunc(c.First, c.Second, func(a, b float64) bool { return a == b || math.IsNaN(a) && math.IsNaN(b) })
}

// GetExtent returns the bounds in the dimension with the given index. They are zero in one that the cube lacks.
func (c Corners) GetExtent(index int) (lower, upper float64) {
	if index < 0 || index >= len(c.First) {
		return 0, 0
	}
	return min(c.First[index], c.Second[index]), max(c.First[index], c.Second[index])
}

// NewCheckedCube is NewCube with the constraints of t, which is Cube or Earth.
func (t *Type) NewCheckedCube(corners Corners) (Datum, error) {
	const relativeTolerance = 10e-7
	squaredRadius, violated := 0.0, ""
	for _, coordinate := range corners.First {
		squaredRadius += float64(coordinate * coordinate)
	}
	switch {
	case len(corners.First) > MaxCubeDimensions:
		return Null, sqlstate.Errorf(sqlstate.ProgramLimitExceeded, "a cube cannot have more than %d dimensions", MaxCubeDimensions)
	case !t.Is(Earth):
	case len(corners.First) > 3:
		violated = "not_3d"
	case !corners.IsPoint():
		violated = "not_point"
	case !(math.Abs(math.Sqrt(squaredRadius)/EarthRadius-1) < relativeTolerance):
		violated = "on_surface"
	}
	if violated != "" {
		violation := sqlstate.Errorf(sqlstate.CheckViolation, `value for domain earth violates check constraint "%s"`, violated)
		violation.DataType, violation.Constraint = t.Name, violated
		return Null, violation
	}
	return NewCube(corners), nil
}

// parseCube accepts one corner, with optional parentheses, or two in parentheses, with optional square brackets.
func (t *Type) parseCube(text string) (Datum, error) {
	content, needsTwoCorners := cutBrackets(text, "[]")
	first, second := content, content
	if end := strings.IndexByte(content, ')') + 1; end > 0 && trimSpace(content[end:]) != "" {
		var hasComma bool
		first = content[:end]
		if second, hasComma = strings.CutPrefix(trimSpace(content[end:]), ","); !hasComma || !strings.HasSuffix(trimSpace(second), ")") {
			return Null, Cube.newInputError(text)
		}
	} else if needsTwoCorners {
		return Null, Cube.newInputError(text)
	}
	var corners [2][]float64
	for i, corner := range [...]string{first, second} {
		if list, isEnclosed := cutBrackets(corner, "()"); !isEnclosed || trimSpace(list) != "" {
			var err error
			if corners[i], err = Cube.parseCoordinates(list, text, MaxCubeDimensions); err != nil {
				return Null, err
			}
		}
	}
	if len(corners[0]) != len(corners[1]) {
		return Null, Cube.newInputError(text)
	}
	return t.NewCheckedCube(Corners{corners[0], corners[1]})
}

func appendCube(settings *Settings, output []byte, corners Corners) []byte {
	output = appendCoordinates(settings, output, ", ", corners.First...)
	if corners.IsPoint() {
		return output
	}
	return appendCoordinates(settings, append(output, ','), ", ", corners.Second...)
}

func appendBinaryCube(output []byte, d Datum) []byte {
	data, count := d.GetText(), uint32(len(d.GetText())/coordinateSize/2)
	if d.GetCube().IsPoint() {
		data, count = data[:len(data)/2], count|cubePointFlag
	}
	return append(appendInt32(output, count), data...)
}

func (t *Type) parseBinaryCube(reader *binaryReader) (Datum, error) {
	header := uint32(reader.readInt32())
	first := reader.read(coordinateSize * int(header&^cubePointFlag))
	second := first
	if header&cubePointFlag == 0 {
		second = reader.read(len(first))
	}
	if _, err := reader.finish(Null); err != nil {
		return Null, err
	}
	return t.NewCheckedCube(NewBytes(slices.Concat(first, second)).GetCube())
}
