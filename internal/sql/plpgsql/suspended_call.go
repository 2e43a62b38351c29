package plpgsql

import (
	"github.com/baltra/baltradb/internal/sql/exec"
	"github.com/baltra/baltradb/internal/sql/types"
)

// suspendedCall implements exec.SuspendedCall for an SQL function whose final query has started.
type suspendedCall struct {
	resultType  *types.Type
	frame       *frame
	statement   *statement
	planned     *query
	cursor      *exec.Cursor // Nil before startQuery and after the last row.
	chargedSize int
}

// startQuery starts the final query of f, and reads no row.
func (c *suspendedCall) startQuery(f *frame, planned *query) error {
	size := f.getInstanceSize(planned) + types.GetRowMemorySize(f.values)
	if err := f.environment.Meter.Grow(size); err != nil {
		return err
	}
	cursor, err := f.startQuery(planned, f.values)
	if err != nil {
		f.environment.Meter.Shrink(size)
		return err
	}
	c.frame, c.statement, c.planned, c.cursor, c.chargedSize = f, f.current, planned, cursor, size
	return nil
}

// ReadRow resumes the function under its role and its SET clauses.
func (c *suspendedCall) ReadRow(row []types.Datum) (hasRow bool, err error) {
	f, r := c.frame, c.frame.runtime
	if f.program.function.SecurityDefiner {
		defer f.environment.SwitchToOwner(f.program.function)()
	}
	previousSettings, err := r.applySettings(f.environment.Session, f.program.function.Settings)
	defer r.restoreSettings(f.environment.Session, previousSettings, &err)
	if err != nil {
		return false, err
	}
	r.atomicDepth++
	defer func() { r.atomicDepth-- }()
	f.current = c.statement
	err = f.runAsInnermost(func() error {
		values, err := c.cursor.Next()
		if hasRow = values != nil && err == nil; hasRow {
			row[0], err = f.convertFinalRow(c.planned, values)
		}
		return f.addContext(err)
	})
	if err != nil {
		return false, err
	}
	if hasRow {
		row[0], err = f.convertVersion(row[0], c.resultType)
	} else {
		c.Close()
	}
	return hasRow, err
}

// Close ends the query, unless it has ended.
func (c *suspendedCall) Close() {
	if c.cursor != nil {
		c.cursor.Close()
		c.frame.environment.Meter.Shrink(c.chargedSize)
		c.cursor = nil
	}
}
