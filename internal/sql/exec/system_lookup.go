package exec

import (
	"slices"

	"github.com/baltra/baltradb/internal/sql/builtins"
	"github.com/baltra/baltradb/internal/sql/plan"
)

// The work after which a systemLookup stops computing rows per probe.
const (
	maxNarrowedProbeCount = 16
	maxNarrowedRowCount   = 128
)

// systemLookup is a hashLookup of a system relation. Tools introspect one table per query, so its first probes compute
// only the matching rows. Only a query that keeps probing pays for the whole relation.
type systemLookup struct {
	operator             // The lookup that serves the current probe.
	whole                operator
	narrowed             *hashLookup
	probeCount, rowCount int
}

// buildAdaptiveLookup is buildHashLookup, or a systemLookup if the keys are columns of a system relation.
func (e *execution) buildAdaptiveLookup(node *plan.HashLookup) operator {
	whole, input := e.buildHashLookup(node), narrowSystemScan(node.Input, node)
	if input == nil {
		return whole
	}
	o := &systemLookup{whole: whole, narrowed: &hashLookup{hashedInput: e.newHashedInput(input, node.Columns, node.Keys, node.Probes)}}
	e.addCloser(func() { o.probeCount, o.rowCount = 0, 0 })
	return o
}

// narrowSystemScan returns a copy of input whose scan requires the probes of lookup, or nil if it cannot.
func narrowSystemScan(input plan.Node, lookup *plan.HashLookup) plan.Node {
	switch input := input.(type) {
	case *plan.Filter:
		narrowed := *input
		if narrowed.Input = narrowSystemScan(input.Input, lookup); narrowed.Input != nil {
			return &narrowed
		}
	case *plan.SystemScan:
		narrowed, isNarrowed := *input, false
		narrowed.Equalities = make([]*plan.Expr, len(input.Columns))
		copy(narrowed.Equalities, input.Equalities)
		for i, key := range lookup.Keys {
			key = key.StripRelabeling()
			position := slices.Index(input.Columns, key.Column)
			if key.Kind == plan.ExprColumn && position >= 0 && lookup.Probes[i].GetVolatility() != builtins.Volatile &&
				key.Type.Family == lookup.Probes[i].Type.Family {
				narrowed.Equalities[position], isNarrowed = lookup.Probes[i], true
			}
		}
		if isNarrowed {
			return &narrowed
		}
	}
	return nil
}

func (o *systemLookup) open(rowGoal int) error {
	if o.probeCount >= maxNarrowedProbeCount || o.rowCount >= maxNarrowedRowCount {
		o.operator = o.whole
		return o.whole.open(rowGoal)
	}
	o.operator = o.narrowed
	if err := o.narrowed.load(); err != nil {
		return err
	}
	o.probeCount, o.rowCount = o.probeCount+1, o.rowCount+o.narrowed.index.rows.rowCount
	return o.narrowed.probe()
}
