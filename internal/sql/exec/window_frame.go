package exec

import (
	"sort"
	"strings"

	"github.com/baltra/baltradb/internal/sql/plan"
	"github.com/baltra/baltradb/internal/sql/types"
	"github.com/baltra/baltradb/internal/sql/types/datetime"
	"github.com/baltra/baltradb/internal/sqlstate"
)

// frame finds the rows of the current row's window frame.
type frame struct {
	definition *plan.WindowDefinition
	partition  *partition
	start, end frameBound
}

type frameBound struct {
	plan.FrameBound
	evaluateOffset evaluator
	offset         int     // Signed, for ROWS and GROUPS.
	floatOffset    float64 // Not negative, for RANGE over floats.
	// For RANGE, these are the positions of Boundary and Key in a buffered row.
	boundaryPosition, keyPosition int
	compare                       func(a, b types.Datum) int
	// minRow is the last result of locate in the partition.
	minRow int
}

// newFrame compiles a frame. addValue adds an expression to the buffered rows and returns its position.
func (e *execution) newFrame(definition *plan.WindowDefinition, rows *partition, addValue func(*plan.Expr) int) frame {
	compileBound := func(bound plan.FrameBound) frameBound {
		result := frameBound{FrameBound: bound, evaluateOffset: e.compile(bound.Offset)}
		if bound.Boundary != nil {
			result.boundaryPosition, result.keyPosition = addValue(bound.Boundary), addValue(bound.Key)
			result.compare = bound.Key.Type.GetComparator()
		}
		return result
	}
	return frame{definition, rows, compileBound(definition.Start), compileBound(definition.End)}
}

func (f *frame) evaluateOffsets() error {
	if err := f.start.prepare("starting"); err != nil {
		return err
	}
	return f.end.prepare("ending")
}

func (b *frameBound) prepare(side string) error {
	const maxOffset = 1 << 40
	if b.evaluateOffset == nil {
		return nil
	}
	value, err := b.evaluateOffset()
	switch {
	case err != nil:
		return err
	case value.IsNull():
		return sqlstate.Errorf(sqlstate.NullValueNotAllowed, "frame %s offset must not be null", side)
	case b.Boundary != nil:
		if b.Key.Type.Family == types.FamilyFloat {
			b.floatOffset = value.GetFloat()
		} else if b.IgnoresDays && value.GetInterval().IsFinite() {
			value = types.NewInterval(datetime.Interval{Microseconds: value.GetInterval().Microseconds})
		}
		return checkRangeOffset(b.Offset.Type, value)
	case value.GetInt() < 0:
		return sqlstate.Errorf(sqlstate.InvalidPrecedingOrFollowingSize, "frame %s offset must not be negative", side)
	}
	b.offset = int(min(value.GetInt(), maxOffset))
	if b.Kind == plan.OffsetPreceding {
		b.offset = -b.offset
	}
	return nil
}

func checkRangeOffset(offsetType *types.Type, offset types.Datum) error {
	settings := &types.Settings{}
	zero, err := offsetType.ParseText(settings, "0")
	switch text := offsetType.FormatText(settings, offset); {
	case err != nil:
		return err
	case offsetType.Compare(offset, zero) < 0 || text == "NaN":
		return sqlstate.Errorf(sqlstate.InvalidPrecedingOrFollowingSize, "invalid preceding or following size in window function")
	case strings.EqualFold(text, "infinity"):
		return sqlstate.Unsupportedf("an infinite RANGE offset")
	}
	return nil
}

// locate returns the first row of the frame, or with isEnd the row after its last.
func (f *frame) locate(bound *frameBound, isEnd bool) int {
	p, adjustment := f.partition, 0
	if isEnd {
		adjustment = 1
	}
	switch {
	case bound.Kind == plan.UnboundedPreceding:
		return 0
	case bound.Kind == plan.UnboundedFollowing:
		return p.rows.rowCount
	case f.definition.Mode == plan.FrameRows:
		return min(max(p.row+bound.offset+adjustment, 0), p.rows.rowCount)
	case bound.Boundary == nil:
		return p.groupStarts[min(max(p.group+bound.offset+adjustment, 0), len(p.groupStarts)-1)]
	}
	boundary := p.rows.getRow(p.row)[bound.boundaryPosition]
	if distance := bound.floatOffset; distance > 0 && !boundary.IsNull() {
		if (bound.Kind == plan.OffsetPreceding) != f.definition.OrderBy[0].Descending {
			distance = -distance
		}
		boundary = types.NewFloat(boundary.GetFloat() + distance)
	}
	// As in PostgreSQL, a bound never moves backward, although an offset in months can give a later row an earlier boundary.
	bound.minRow = max(bound.minRow, sort.Search(p.rows.rowCount, func(row int) bool {
		order := compareValues(bound.compare, f.definition.OrderBy[0].KeyOrder, p.rows.getRow(row)[bound.keyPosition], boundary)
		return order > 0 || order == 0 && !isEnd
	}))
	return bound.minRow
}

// getExtent returns the rows of the frame before exclusion, as a half-open interval.
func (f *frame) getExtent() (start, end int) {
	start = f.locate(&f.start, false)
	return start, max(start, f.locate(&f.end, true))
}

// excludes reports whether the frame's EXCLUDE clause removes row.
func (f *frame) excludes(row int) bool {
	p := f.partition
	isPeer := row >= p.groupStarts[p.group] && row < p.groupStarts[p.group+1]
	switch f.definition.Exclusion {
	case plan.ExcludeCurrentRow:
		return row == p.row
	case plan.ExcludeGroup:
		return isPeer
	case plan.ExcludeTies:
		return isPeer && row != p.row
	}
	return false
}
