package plan

import (
	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/baltra/baltradb/internal/sql/catalog"
)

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

// Recompilation holds the inputs of Compile, without any that belongs to a session or keeps a catalog in memory.
type Recompilation struct {
	Options     Options
	CatalogHash catalog.Hash
	Node        *pg.Node
}

// CanRecompile reports whether the statement has alternative plans under current.
func (s *Statement) CanRecompile(current *catalog.Catalog) bool {
	return s.Recompilation != nil && s.Recompilation.CatalogHash == current.GetHash()
}
