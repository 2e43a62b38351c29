package exec

import (
	"errors"
	"hash/maphash"
	"maps"
	"slices"
	"time"

	"github.com/baltra/baltradb/internal/admission"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/sql/plan"
	"github.com/baltra/baltradb/internal/sql/planner"
	"github.com/baltra/baltradb/internal/sql/types"
)

const (
	// Each round of probes is probeGrowthFactor times as large as the last, up to maxProbeScale times the first.
	probeGrowthFactor, maxProbeScale = 4, 4096
	// maxSampleScale bounds the rows that a sample holds in memory.
	maxSampleScale     = 64
	maxProbeRoundCount = 12
	// probeShareDivisor divides the estimated cost of the best plan so far into what a further round may cost.
	probeShareDivisor = 4
)

var choiceSeed = maphash.MakeSeed()

// VariantKey identifies the plan of a statement for some measurements.
type VariantKey struct{ statementID, measurementsHash uint64 }

// VariantCache holds the plans that measurements have selected.
type VariantCache interface {
	// GetVariant returns nil if the cache lacks key.
	GetVariant(key VariantKey) *Statement
	PutVariant(key VariantKey, variant *Statement)
}

// decision is the outcome of probing. It is immutable.
type decision struct {
	// measurements is nil if they select the statement's own plan.
	measurements plan.Measurements
	hash, shape  uint64
	isTrivial    bool // All tables are small, whatever the parameters.
}

func newDecision(measurements plan.Measurements) *decision {
	d := &decision{measurements: maps.Clone(measurements)}
	for key, measurement := range measurements {
		d.hash ^= maphash.Comparable(choiceSeed, struct {
			key uint64
			plan.Measurement
		}{key, measurement})
	}
	return d
}

// getVariant returns the plan that d selects.
func (s *Statement) getVariant(environment *Environment, d *decision) (*Statement, error) {
	if d == nil || d.measurements == nil {
		return s, nil
	}
	key := VariantKey{s.id, d.hash}
	if variant := environment.Variants.GetVariant(key); variant != nil {
		return variant, nil
	}
	planned, err := planner.Recompile(s.Statement, environment.Catalog, environment.Meter, d.measurements)
	if err != nil {
		return nil, err
	}
	variant := &Statement{Statement: planned}
	environment.Variants.PutVariant(key, variant)
	return variant, nil
}

// choosePlan returns the plan for one execution, and the token that reports its cost.
func (s *Statement) choosePlan(environment *Environment, parameters []types.Datum) (*Statement, feedback, error) {
	statistics := environment.Statistics
	if statistics == nil || environment.Txn == nil || !s.CanRecompile(environment.Catalog) {
		return s, feedback{}, nil
	}
	// In a join, the query's lock would keep the statement out of the queue for the table that the block writes.
	if len(s.Tables) == 1 && !s.LocksRows && environment.Txn.LocksReads() {
		environment.Txn.DescribeQuery(appendParameters(nil, s, parameters))
	}
	token, needsProbes := statistics.findDecision(s, parameters)
	if needsProbes {
		startCost := environment.Meter.GetTotalCost()
		var err error
		if token.decision, token.probeRoundTripCount, err = s.probe(environment, parameters, token.decision); err != nil {
			return nil, feedback{}, err
		}
		token.isProbed, token.probeCost = true, environment.Meter.GetTotalCost()-startCost
	}
	variant, err := s.getVariant(environment, token.decision)
	return variant, token, err
}

// probe measures the data in rounds of growing size, until the best plan so far costs less than a few further rounds.
func (s *Statement) probe(environment *Environment, parameters []types.Datum, previous *decision) (_ *decision, roundTripCount int, _ error) {
	measurements := plan.Measurements{}
	environment.Statistics.addTableSizes(s.Probes, measurements)
	if hasOnlySmallTables(s.Probes, measurements) {
		return &decision{shape: s.Shape, isTrivial: true}, 0, nil
	}
	txn := environment.BeginProbe()
	defer txn.Rollback()
	variant, chosen, scale := s, &decision{shape: s.Shape}, 1
	for round := range maxProbeRoundCount {
		// Most tables are small, which the counts show in one round trip.
		defersRows := round == 0 && (previous == nil || previous.isTrivial) && slices.ContainsFunc(s.Probes, plan.Probe.ReadsRows)
		probes := slices.DeleteFunc(slices.Clone(variant.Probes), func(probe plan.Probe) bool {
			_, isKnown := measurements[probe.Key]
			return isKnown || defersRows && probe.ReadsRows()
		})
		probeScale := 1
		if len(probes) == 0 && chosen.measurements != nil {
			scale *= probeGrowthFactor
			probes, probeScale = selectLargerProbes(variant, measurements, scale, txn.GetStorageCost()), scale
			if len(probes) == 0 {
				break
			}
		}
		err := runProbes(environment, txn, variant.Statement, parameters, probes, probeScale, measurements)
		if errors.Is(err, kv.ErrSchemaChanged) || errors.Is(err, kv.ErrConflict) || isOutOfMemory(err) {
			break // The execution meets such a condition by itself, if it matters.
		} else if err != nil {
			return nil, 0, err
		}
		environment.Statistics.recordTableSizes(probes, measurements)
		if hasOnlySmallTables(s.Probes, measurements) {
			return &decision{shape: s.Shape, isTrivial: true}, txn.GetRoundTripCount(), nil
		}
		if defersRows {
			continue
		}
		chosen = newDecision(measurements)
		if variant, err = s.getVariant(environment, chosen); err != nil {
			return nil, 0, err
		}
		chosen.shape = variant.Shape
	}
	if chosen.shape == s.Shape {
		chosen = &decision{shape: s.Shape}
	}
	return chosen, txn.GetRoundTripCount(), nil
}

// hasOnlySmallTables reports whether every plan is cheap, so that the statement's own is good enough.
func hasOnlySmallTables(probes []plan.Probe, measurements plan.Measurements) bool {
	return !slices.ContainsFunc(probes, func(probe plan.Probe) bool {
		size, isKnown := measurements[probe.Key]
		return probe.Kind == plan.ProbeTable && (!isKnown || size.IsLowerBound || size.EntryCount > countLimit)
	})
}

// selectLargerProbes returns the inconclusive probes of variant that are worth repeating at scale, after spentCost.
func selectLargerProbes(variant *Statement, measurements plan.Measurements, scale int, spentCost admission.Cost) []plan.Probe {
	budget := admission.Cost(variant.EstimatedCost*float64(time.Microsecond))/probeShareDivisor - spentCost - admission.ReadRequestCost
	var selected []plan.Probe
	for _, isCount := range []bool{true, false} {
		for _, probe := range variant.Probes {
			measurement := measurements[probe.Key]
			if measurement.IsLowerBound != isCount || !isInconclusive(measurement, scale/probeGrowthFactor) || scale > maxProbeScale ||
				probe.ReadsRows() && scale > maxSampleScale {
				continue
			}
			budget -= estimateProbeCost(measurement, scale)
			if budget < 0 {
				return selected
			}
			selected = append(selected, probe)
		}
	}
	return selected
}
