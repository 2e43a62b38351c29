package planner

import (
	"hash/maphash"
	"reflect"
	"slices"

	"github.com/baltra/baltradb/internal/sql/builtins"
	"github.com/baltra/baltradb/internal/sql/catalog"
	"github.com/baltra/baltradb/internal/sql/plan"
	"github.com/baltra/baltradb/internal/sql/types"
)

// maxProbeCount bounds the probes of one compilation. The planner guesses what the others would measure.
const maxProbeCount = 32

var probeSeed = maphash.MakeSeed()

func (p *planner) raiseSensitivity(sensitivity plan.Sensitivity) {
	p.choice.Sensitivity = max(p.choice.Sensitivity, sensitivity)
}

// addToShape records one operator of the chosen plan.
func (p *planner) addToShape(node plan.Node) {
	if p.choice.Sensitivity == plan.NoAlternative {
		return
	}
	shape := struct {
		previous  uint64
		operator  reflect.Type
		indexID   catalog.IndexID
		alias     string
		isReverse bool
	}{previous: p.choice.Shape, operator: reflect.TypeOf(node)}
	if scan, isScan := node.(*plan.Scan); isScan {
		shape.indexID, shape.alias, shape.isReverse = scan.Index.ID, scan.Alias, scan.Reverse
	}
	p.choice.Shape = maphash.Comparable(probeSeed, shape)
}

func makeTableProbeKey(table *catalog.Table) uint64 {
	return maphash.Comparable(probeSeed, table.Primary.ID)
}

// requestProbe returns the result of a probe of scan if that is known. outer is set for ProbeJoin.
func (p *planner) requestProbe(kind plan.ProbeKind, scan, outer *plan.Scan) (plan.Measurement, bool) {
	return p.addProbe(plan.Probe{Kind: kind, Scan: scan, Outer: outer})
}

// addProbe is requestProbe for a probe without its Key, whose scans are those of a plan.
func (p *planner) addProbe(probe plan.Probe) (plan.Measurement, bool) {
	kind, scan, outer := probe.Kind, probe.Scan, probe.Outer
	probe.Key = makeTableProbeKey(scan.Table)
	if kind != plan.ProbeTable {
		var hash maphash.Hash
		hash.SetSeed(probeSeed)
		maphash.WriteComparable(&hash, kind)
		p.hashScan(&hash, scan, kind != plan.ProbeEntries)
		if outer != nil {
			p.hashScan(&hash, outer, true)
		}
		probe.Key = hash.Sum64()
	}
	if len(p.choice.Probes) < maxProbeCount && !slices.ContainsFunc(p.choice.Probes, func(other plan.Probe) bool { return other.Key == probe.Key }) {
		probe.Scan = newProbedScan(scan, probe.ReadsRows(), nil)
		if outer != nil {
			probe.Outer = newProbedScan(outer, true, plan.CollectAllColumns(scan.ListKeyExprs()))
		}
		p.choice.Probes = append(p.choice.Probes, probe)
	}
	measurement, isKnown := p.Options.Measurements[probe.Key]
	return measurement, isKnown
}

func (p *planner) hashScan(hash *maphash.Hash, scan *plan.Scan, includesRows bool) {
	maphash.WriteComparable(hash, scan.Index.ID)
	exprs := scan.Conditions
	if includesRows {
		maphash.WriteComparable(hash, scan.Reverse)
		exprs = slices.Concat(exprs, listSampledFilters(scan))
	}
	var value []byte
	for _, expr := range exprs {
		nodeCount := 0
		expr.Contains(func(node *plan.Expr) bool {
			maphash.WriteComparable(hash, [...]int{int(node.Kind), node.Index, int(node.Column), len(node.Args)})
			maphash.WriteComparable(hash, node.Negated)
			hash.WriteString(node.Name)
			if !node.Value.IsNull() {
				value = types.AppendValue(value[:0], node.Value)
				hash.Write(value)
			}
			nodeCount++
			return false
		})
		p.Step(nodeCount)
	}
}

// newProbedScan returns a copy of scan that decodes neededColumns and, if isSampled, evaluates what it can of the filter.
func newProbedScan(scan *plan.Scan, isSampled bool, neededColumns plan.ColumnSet) *plan.Scan {
	probed := &plan.Scan{Table: scan.Table, Index: scan.Index, Matches: scan.Matches, Lower: scan.Lower, Upper: scan.Upper,
		LikePattern: scan.LikePattern, Reverse: scan.Reverse && isSampled}
	if isSampled {
		probed.Filter = plan.NewConjunction(listSampledFilters(scan))
	}
	probed.Columns = plan.MaskColumns(scan.Columns, neededColumns.Union(probed.Filter.CollectColumns()))
	return probed
}

// canEvaluateInProbe reports whether expr reads only columns, and can be evaluated on further rows without an effect.
func canEvaluateInProbe(expr *plan.Expr, columns plan.ColumnSet) bool {
	return expr.GetVolatility() != builtins.Volatile && expr.CollectColumns().IsSubsetOf(columns) && !expr.Contains(func(node *plan.Expr) bool {
		return node.Kind >= plan.ExprSubquery || node.Kind == plan.ExprDomain || node.Call != nil && node.Call.Function.Definition != nil
	})
}

func listSampledFilters(scan *plan.Scan) []*plan.Expr {
	columns := plan.NewColumnSet(scan.Columns...)
	filters, _ := plan.Partition(plan.SplitConjunction(scan.Filter), func(filter *plan.Expr) bool { return canEvaluateInProbe(filter, columns) })
	return filters
}

// canProbeKeys reports whether the key constraints of scan can be computed from OuterColumns before the execution.
func canProbeKeys(scan *plan.Scan, outerColumns plan.ColumnSet) bool {
	return !catalog.IsTemporary(scan.Table.OID) &&
		!slices.ContainsFunc(scan.ListKeyExprs(), func(expr *plan.Expr) bool { return !canEvaluateInProbe(expr, outerColumns) })
}
