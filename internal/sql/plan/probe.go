package plan

import (
	"hash/maphash"
	"reflect"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/baltra/baltradb/internal/admission"
	"github.com/baltra/baltradb/internal/sql/builtins"
	"github.com/baltra/baltradb/internal/sql/catalog"
	"github.com/baltra/baltradb/internal/sql/types"
)

// maxProbeCount bounds the probes of one compilation. The planner guesses what the others would measure.
const maxProbeCount = 32

// ProbeKind selects what a Probe measures.
type ProbeKind uint8

// The probe kinds.
const (
	// ProbeTable counts the rows of Scan's table, and ProbeEntries the entries within its key constraints.
	ProbeTable ProbeKind = iota
	ProbeEntries
	// ProbeSearch estimates the candidates of Search from the entries of its terms.
	ProbeSearch
	// ProbeSample finds the fraction of Scan's first rows that pass its filter.
	ProbeSample
	// ProbeJoin finds the entries of Scan for each of the first rows of Outer, and the fraction that pass its filter.
	ProbeJoin
)

// Probe is a measurement of the data that could change the plan. Its scans decode only what the measurement needs.
type Probe struct {
	// Key is equal in every compilation of a statement. That of a ProbeTable is equal in all statements.
	Key         uint64
	Kind        ProbeKind
	Scan, Outer *Scan
	Search      *SearchCondition
}

// ReadsRows reports whether the probe fetches rows, and does not only count them.
func (p Probe) ReadsRows() bool { return p.Kind >= ProbeSample }

// Measurement is the result of a Probe, rounded so that similar data shares plans. It holds no value of the data.
type Measurement struct {
	EntryCount float64
	// IsLowerBound is set if counting has stopped before the end.
	IsLowerBound bool
	// PassFraction is 0 if none of SampleSize rows has passed.
	PassFraction, SampleSize float64
}

// Measurements maps Probe.Key to the result.
type Measurements map[uint64]Measurement

// Sensitivity says how much a plan's cost can depend on the data.
type Sensitivity uint8

// The sensitivities.
const (
	NoAlternative Sensitivity = iota
	// LikelyBest marks a plan that is the best for typical data, so that probes pay only once it has been slow.
	LikelyBest
	// Ambiguous marks a plan that was chosen by a guess among plausible ones.
	Ambiguous
)

// Choice describes how a plan was chosen.
type Choice struct {
	Sensitivity Sensitivity
	Probes      []Probe
	// EstimatedCost is in microseconds.
	EstimatedCost float64
	// Shape is equal for plans of one statement that have the same operators and indexes.
	Shape uint64
}

var probeSeed = maphash.MakeSeed()

// recompilation holds the inputs of Compile, without any that belongs to a session or keeps a catalog in memory.
type recompilation struct {
	options     Options
	catalogHash catalog.Hash
	node        *pg.Node
}

// recordVariables makes options remember the variables that it resolves, and returns options that know only those.
func recordVariables(options *Options) Options {
	detached := *options
	detached.Catalog, detached.Meter, detached.Text = nil, nil, ""
	if resolve := options.ResolveVariable; resolve != nil {
		variables := map[string]Variable{}
		options.ResolveVariable = func(names []string) (Variable, bool) {
			variable, isFound := resolve(names)
			if isFound {
				variables[strings.Join(names, "\x00")] = variable
			}
			return variable, isFound
		}
		detached.ResolveVariable = func(names []string) (Variable, bool) {
			variable, isFound := variables[strings.Join(names, "\x00")]
			return variable, isFound
		}
	}
	return detached
}

// CanRecompile reports whether the statement has alternative plans under current.
func (s *Statement) CanRecompile(current *catalog.Catalog) bool {
	return s.recompilation != nil && s.recompilation.catalogHash == current.GetHash()
}

// Recompile returns the plan of s that is best for measurements. s.CanRecompile must hold for current.
func Recompile(s *Statement, current *catalog.Catalog, meter *admission.Meter, measurements Measurements) (*Statement, error) {
	options := s.recompilation.options
	options.Catalog, options.Meter, options.measurements = current, meter, measurements
	return Compile(options, s.recompilation.node)
}

func (p *planner) raiseSensitivity(sensitivity Sensitivity) {
	p.choice.Sensitivity = max(p.choice.Sensitivity, sensitivity)
}

// addToShape records one operator of the chosen plan.
func (p *planner) addToShape(node Node) {
	if p.choice.Sensitivity == NoAlternative {
		return
	}
	shape := struct {
		previous  uint64
		operator  reflect.Type
		indexID   catalog.IndexID
		alias     string
		isReverse bool
	}{previous: p.choice.Shape, operator: reflect.TypeOf(node)}
	if scan, isScan := node.(*Scan); isScan {
		shape.indexID, shape.alias, shape.isReverse = scan.Index.ID, scan.Alias, scan.Reverse
	}
	p.choice.Shape = maphash.Comparable(probeSeed, shape)
}

func makeTableProbeKey(table *catalog.Table) uint64 {
	return maphash.Comparable(probeSeed, table.Primary.ID)
}

// requestProbe returns the result of a probe of scan if that is known. outer is set for ProbeJoin.
func (p *planner) requestProbe(kind ProbeKind, scan, outer *Scan) (Measurement, bool) {
	return p.addProbe(Probe{Kind: kind, Scan: scan, Outer: outer})
}

// addProbe is requestProbe for a probe without its Key, whose scans are those of a plan.
func (p *planner) addProbe(probe Probe) (Measurement, bool) {
	kind, scan, outer := probe.Kind, probe.Scan, probe.Outer
	probe.Key = makeTableProbeKey(scan.Table)
	if kind != ProbeTable {
		var hash maphash.Hash
		hash.SetSeed(probeSeed)
		maphash.WriteComparable(&hash, kind)
		p.hashScan(&hash, scan, kind != ProbeEntries)
		if outer != nil {
			p.hashScan(&hash, outer, true)
		}
		probe.Key = hash.Sum64()
	}
	if len(p.choice.Probes) < maxProbeCount && !slices.ContainsFunc(p.choice.Probes, func(other Probe) bool { return other.Key == probe.Key }) {
		probe.Scan = newProbedScan(scan, probe.ReadsRows(), nil)
		if outer != nil {
			probe.Outer = newProbedScan(outer, true, collectAllColumns(scan.listKeyExprs()))
		}
		p.choice.Probes = append(p.choice.Probes, probe)
	}
	measurement, isKnown := p.options.measurements[probe.Key]
	return measurement, isKnown
}

func (p *planner) hashScan(hash *maphash.Hash, scan *Scan, includesRows bool) {
	maphash.WriteComparable(hash, scan.Index.ID)
	exprs := scan.Conditions
	if includesRows {
		maphash.WriteComparable(hash, scan.Reverse)
		exprs = slices.Concat(exprs, listSampledFilters(scan))
	}
	var value []byte
	for _, expr := range exprs {
		nodeCount := 0
		expr.Contains(func(node *Expr) bool {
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
		p.step(nodeCount)
	}
}

// newProbedScan returns a copy of scan that decodes neededColumns and, if isSampled, evaluates what it can of the filter.
func newProbedScan(scan *Scan, isSampled bool, neededColumns columnSet) *Scan {
	probed := &Scan{Table: scan.Table, Index: scan.Index, Matches: scan.Matches, Lower: scan.Lower, Upper: scan.Upper,
		LikePattern: scan.LikePattern, Reverse: scan.Reverse && isSampled}
	if isSampled {
		probed.Filter = NewConjunction(listSampledFilters(scan))
	}
	probed.Columns = maskColumns(scan.Columns, neededColumns.union(probed.Filter.collectColumns()))
	return probed
}

// canEvaluateInProbe reports whether expr reads only columns, and can be evaluated on further rows without an effect.
func canEvaluateInProbe(expr *Expr, columns columnSet) bool {
	return expr.GetVolatility() != builtins.Volatile && expr.collectColumns().isSubsetOf(columns) && !expr.Contains(func(node *Expr) bool {
		return node.Kind >= ExprSubquery || node.Kind == ExprDomain || node.Call != nil && node.Call.Function.Definition != nil
	})
}

func listSampledFilters(scan *Scan) []*Expr {
	columns := NewColumnSet(scan.Columns...)
	filters, _ := partition(SplitConjunction(scan.Filter), func(filter *Expr) bool { return canEvaluateInProbe(filter, columns) })
	return filters
}

// canProbeKeys reports whether the key constraints of scan can be computed from outerColumns before the execution.
func canProbeKeys(scan *Scan, outerColumns columnSet) bool {
	return !catalog.IsTemporary(scan.Table.OID) &&
		!slices.ContainsFunc(scan.listKeyExprs(), func(expr *Expr) bool { return !canEvaluateInProbe(expr, outerColumns) })
}
