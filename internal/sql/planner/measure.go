package planner

import (
	"slices"

	"github.com/baltra/baltradb/internal/sql/catalog"
	"github.com/baltra/baltradb/internal/sql/plan"
	"github.com/baltra/baltradb/internal/sql/types"
	"github.com/baltra/baltradb/internal/sql/types/collation"
)

// This file requests probes for the candidates of a choice, and replaces the guesses of cost.go by their results.

const (
	// An unfinished count is multiplied by these, so that a plan of known cost wins over one of unknown cost.
	unfinishedTableFactor, unfinishedSpanFactor = 64, 8
	// skewFactor multiplies the average number of rows per join key where no probe has measured the actual ones.
	skewFactor = 2
	// minGuessedSelectivity keeps a guess from outweighing a measurement.
	minGuessedSelectivity = 0.1
	// roundedAwayFraction is the assumed difference between two counts that are equal after rounding.
	roundedAwayFraction = 0.125

	// The costs per entry in microseconds, which the row counts of a probe make comparable.
	measuredScannedRowCost, measuredFollowedRowCost = 0.2, 1.6
	measuredSeekCost                                = 2.5
	// wholeTableCost keeps a small table's index, with which a transaction conflicts less.
	wholeTableCost = 100
)

// scanEstimate is what probes have found about the path of one table.
type scanEstimate struct {
	entryCount float64
	// matchCount is the expected number of rows per start, which unlike path.rowCount can be a fraction. It is 0 if unknown.
	matchCount float64
	// isBounded is set if entryCount is a finished count.
	isBounded bool
}

func (p *planner) hasMeasurements() bool { return p.Options.Measurements != nil }

func estimateEntryCount(m plan.Measurement, unfinishedFactor float64) float64 {
	if m.IsLowerBound {
		return m.EntryCount * unfinishedFactor
	}
	return m.EntryCount
}

// estimatePassFraction is below the resolution of the sample if no row has passed.
func estimatePassFraction(m plan.Measurement) float64 {
	return max(m.PassFraction, 1/(unfinishedSpanFactor*max(m.SampleSize, 1)))
}

// estimateTableSize returns the row count of the table with the given OID, which may be 0 for no table.
func (p *planner) estimateTableSize(oid catalog.OID) float64 {
	if table := p.Options.Catalog.GetTable(oid); table != nil && table.Primary != nil {
		if measurement, isKnown := p.Options.Measurements[makeTableProbeKey(table)]; isKnown {
			return max(estimateEntryCount(measurement, unfinishedTableFactor), 1)
		}
	}
	return assumedTableRowCount
}

func getScan(candidate path) *plan.Scan { return candidate.node.(*plan.Scan) }

func isCorrelatedScan(candidate path) bool { return getScan(candidate).IsCorrelated }

// isNarrowed reports whether the scan reads only a part of the table's rows.
func isNarrowed(n *plan.Scan) bool { return len(n.Conditions) > 0 || n.Index.Predicate != "" }

// stopsEarly reports whether the consumer needs only the first rows of candidate.
func stopsEarly(candidate path, r request) bool {
	return candidate.isOrdered && r.needsFirstRows()
}

// listPlausibleScans returns the candidates that are narrowed or stop early, and that no other is always better than.
func listPlausibleScans(candidates []path, r request) []path {
	dominates := func(first, second path) bool {
		return (stopsEarly(first, r) || !stopsEarly(second, r)) &&
			(getScan(second).Index.Predicate == "" || getScan(second).Index.Predicate == getScan(first).Index.Predicate) &&
			!slices.ContainsFunc(getScan(second).Conditions, func(condition *plan.Expr) bool { return !slices.Contains(getScan(first).Conditions, condition) })
	}
	var plausible []path
	for _, candidate := range candidates {
		isDominating := func(other path) bool { return dominates(other, candidate) }
		if (isNarrowed(getScan(candidate)) || stopsEarly(candidate, r)) && !slices.ContainsFunc(plausible, isDominating) {
			plausible = append(slices.DeleteFunc(plausible, func(other path) bool { return dominates(candidate, other) }), candidate)
		}
	}
	return plausible
}

// classifyScans records whether the choice among the scans of one table depends on the data.
func (p *planner) classifyScans(plausible []path, r request) {
	if len(plausible) == 0 {
		return
	}
	first := getScan(plausible[0])
	switch isCorrelated := slices.ContainsFunc(plausible, isCorrelatedScan); {
	case len(plausible) > 1 && !isCorrelated:
		p.raiseSensitivity(plan.Ambiguous)
	case len(plausible) > 1:
		p.raiseSensitivity(plan.LikelyBest)
	case first.Index.ID == first.Table.Primary.ID || isCorrelated || first.Filter == nil && stopsEarly(plausible[0], r):
	case !isNarrowed(first) || len(first.Matches) > 0 && first.Index.Keys[0].Type.Family == types.FamilyText && !first.Index.Unique:
		p.raiseSensitivity(plan.Ambiguous)
	default:
		p.raiseSensitivity(plan.LikelyBest)
	}
}

// measureScans requests the probes for the candidate scans of source, of which the first reads the primary index. It
// returns false unless it has replaced their estimates.
func (p *planner) measureScans(source *plan.Source, candidates []path, r request) bool {
	isSingleRead := func(candidate path) bool {
		return getScan(candidate).IsPointLookup() && !getScan(candidate).IsCorrelated
	}
	// In a join, a filter by unique key rejects most outer rows, and the table's size says how many.
	if catalog.IsTemporary(source.Table.OID) || slices.ContainsFunc(candidates, isSingleRead) && !slices.ContainsFunc(candidates, isCorrelatedScan) {
		return false
	}
	plausible := listPlausibleScans(candidates, r)
	p.classifyScans(plausible, r)
	tableSize, isKnown := p.requestProbe(plan.ProbeTable, &plan.Scan{Table: source.Table, Index: source.Table.Primary}, nil)
	m := &scanMeasurer{planner: p, source: source, request: r, outputs: source.CollectOutputs(), tableSize: tableSize,
		counts: make([]plan.Measurement, len(candidates)), samples: make([]plan.Measurement, len(candidates))}
	m.requestProbes(candidates, plausible)
	if isKnown {
		m.estimateCandidates(candidates, len(plausible) > 0 && isNarrowed(getScan(plausible[0])))
	}
	return isKnown
}

// scanMeasurer estimates the candidate scans of one table.
type scanMeasurer struct {
	*planner
	source    *plan.Source
	request   request
	outputs   plan.ColumnSet
	tableSize plan.Measurement
	// counts and samples parallel the candidates. An unknown count has a negative EntryCount, and an unknown sample no SampleSize.
	counts, samples []plan.Measurement
}

func (m *scanMeasurer) requestProbes(candidates, plausible []path) {
	hasNarrowedScan := slices.ContainsFunc(plausible, func(candidate path) bool { return isNarrowed(getScan(candidate)) })
	// A search decides during its execution, and its filters are too expensive to sample.
	canSample := m.matchSearch(m.source, m.request.filters) == nil
	for index, candidate := range candidates {
		scan := getScan(candidate)
		isPlausible := slices.ContainsFunc(plausible, func(other path) bool { return other.node == candidate.node })
		m.counts[index] = plan.Measurement{EntryCount: -1}
		if !isNarrowed(scan) {
			m.counts[index] = m.tableSize
		} else if isPlausible && canProbeKeys(scan, nil) {
			if count, isKnown := m.requestProbe(plan.ProbeEntries, scan, nil); isKnown {
				m.counts[index] = count
			}
		}
		// The rows of a table without a usable index matter only to a join.
		isJoinedWithoutIndex := index == 0 && !hasNarrowedScan && len(m.Tables) > 1
		if canSample && (isPlausible && stopsEarly(candidate, m.request) || isJoinedWithoutIndex) && canProbeKeys(scan, nil) && len(listSampledFilters(scan)) > 0 {
			m.samples[index], _ = m.requestProbe(plan.ProbeSample, scan, nil)
		}
	}
}

func (m *scanMeasurer) getTableRowCount() float64 {
	return max(estimateEntryCount(m.tableSize, unfinishedTableFactor), 1)
}

func (m *scanMeasurer) isLocal(filter *plan.Expr) bool {
	return filter.CollectColumns().IsSubsetOf(m.outputs)
}

// estimateEntryCount returns the entries that one start of the candidate at index reads.
func (m *scanMeasurer) estimateEntryCount(index int, scan *plan.Scan) float64 {
	switch count := m.counts[index]; {
	case !isNarrowed(scan):
		return m.getTableRowCount()
	case count.EntryCount >= 0:
		return min(estimateEntryCount(count, unfinishedSpanFactor), m.getTableRowCount())
	case scan.IsPointLookup() && !scan.HasArrayMatch():
		return 1
	}
	return max(m.getTableRowCount()*m.guessSelectivity(scan.Conditions), 1)
}

// guessSelectivity takes an equality with another table's column for a foreign key to that table.
func (m *scanMeasurer) guessSelectivity(conditions []*plan.Expr) float64 {
	selectivity := 1.0
	for _, condition := range conditions {
		_, value := orientEquality(condition, m.outputs)
		switch {
		case value != nil && value.StripRelabeling().Kind == plan.ExprColumn:
			selectivity *= min(1, skewFactor/m.estimateTableSize(m.Registers[value.StripRelabeling().Column].TableOID))
		case condition.ContainsKind(plan.ExprSubquery) && estimateSelectivity(condition) < minGuessedSelectivity:
			// No probe can measure it, and its index has the smaller worst case at every table size.
			selectivity *= estimateSelectivity(condition) * min(1, assumedTableRowCount/m.getTableRowCount())
		case m.isLocal(condition):
			selectivity *= max(estimateSelectivity(condition), minGuessedSelectivity)
		default:
			selectivity *= estimateSelectivity(condition)
		}
	}
	return selectivity
}

// estimateLocalRowCount returns the rows that pass the filters which read no other table, and an upper bound of them.
func (m *scanMeasurer) estimateLocalRowCount(candidates []path) (rowCount, upperBound float64) {
	rowCount, upperBound = m.getTableRowCount(), m.getTableRowCount()
	unmeasured, _ := plan.Partition(m.request.filters, m.isLocal)
	for index, candidate := range candidates {
		scan, count, sample := getScan(candidate), m.counts[index], m.samples[index]
		if count.EntryCount < 0 {
			continue
		}
		entryCount, measured := m.estimateEntryCount(index, scan), scan.Conditions
		if !count.IsLowerBound {
			upperBound = min(upperBound, entryCount)
		}
		// The first rows of an order say little about the others, so only the sample of an otherwise unknown table counts.
		if sample.SampleSize > 0 && (sample.PassFraction > 0 || index == 0) {
			entryCount, measured = entryCount*estimatePassFraction(sample), slices.Concat(measured, listSampledFilters(scan))
		}
		rowCount = min(rowCount, entryCount)
		unmeasured = slices.DeleteFunc(unmeasured, func(filter *plan.Expr) bool { return slices.Contains(measured, filter) })
	}
	return rowCount * m.guessSelectivity(unmeasured), upperBound
}

func (m *scanMeasurer) estimateCandidates(candidates []path, hasNarrowedScan bool) {
	localRowCount, upperBound := m.estimateLocalRowCount(candidates)
	_, joinFilters := plan.Partition(m.request.filters, m.isLocal)
	matchCount, isSingleRow := localRowCount*m.guessSelectivity(joinFilters), false
	for _, candidate := range candidates {
		if candidate.rowCount <= 1 {
			matchCount, isSingleRow = localRowCount/m.getTableRowCount(), true
		}
	}
	for index := range candidates {
		candidate, scan, sample := &candidates[index], getScan(candidates[index]), m.samples[index]
		entryCount := m.estimateEntryCount(index, scan)
		candidate.estimate = scanEstimate{entryCount, max(matchCount, 1e-9), m.counts[index].EntryCount >= 0 && !m.counts[index].IsLowerBound}
		candidate.rowCount, candidate.runCost = max(matchCount, 2), entryCount*m.getEntryCost(scan)
		if sample.SampleSize > 0 && stopsEarly(*candidate, m.request) && upperBound >= m.request.rowGoal {
			// The consumer stops after rowGoal of these rows, which without a passing one in the sample are all.
			candidate.rowCount = max(entryCount*sample.PassFraction*m.guessSelectivity(joinFilters), 2)
			// If a count shows that most rows pass, only the few others can precede them.
			if len(joinFilters) == 0 && localRowCount >= entryCount {
				candidate.rowCount = max(candidate.rowCount, m.request.rowGoal/roundedAwayFraction)
			}
		}
		if isSingleRow {
			candidate.rowCount, candidate.isOrdered = 1, true
		}
		if hasNarrowedScan && !isNarrowed(scan) && !stopsEarly(*candidate, m.request) {
			candidate.startupCost += wholeTableCost
			if m.ModifiesData || m.LocksRows {
				candidate.runCost *= unfinishedSpanFactor
			}
		}
	}
}

// getEntryCost returns the cost of reading one entry, and its row if the statement needs more than the index's keys.
func (m *scanMeasurer) getEntryCost(scan *plan.Scan) float64 {
	cost := measuredScannedRowCost + memoryRowCost*float64(min(len(plan.SplitConjunction(scan.Filter)), 1))
	if scan.Index.ID == scan.Table.Primary.ID {
		return cost
	}
	needed := m.UsedColumns.Intersect(m.outputs)
	for _, key := range scan.Index.Keys {
		if key.ColumnID == 0 || plan.GetKeyFormat(key.Type) == 0 {
			break
		}
		if key.Order == collation.CodePoints {
			needed = needed.Subtract(plan.NewColumnSet(m.source.Columns[scan.Table.FindColumnByID(key.ColumnID)]))
		}
	}
	if needed.IsEmpty() && m.source.KeyColumn == 0 {
		return cost
	}
	return cost + measuredFollowedRowCost
}

// classifyStarts records whether the choice of the first item of a join depends on the data.
func (j *joinPlanner) classifyStarts(starts []partialJoin, best partialJoin) {
	if len(j.items) < 2 || best.rowCount <= 1 {
		return
	}
	selective, _ := plan.Partition(starts, j.isSelective)
	// One row's identifier reaches the other tables through their join conditions.
	followsOneRow := slices.ContainsFunc(selective, func(start partialJoin) bool { return start.rowCount <= 1 }) &&
		!slices.ContainsFunc(selective, func(start partialJoin) bool { return start.rowCount > 1 && !selectsByIdentifier(start.node) })
	if followsOneRow || j.request.isRestarted || len(selective) == 1 && (stopsEarly(selective[0].path, j.request) || selectsByIdentifier(selective[0].node)) {
		j.raiseSensitivity(plan.LikelyBest)
	} else {
		j.raiseSensitivity(plan.Ambiguous)
	}
}

// selectsByIdentifier reports whether node finds its rows by a unique key, or by equality on a column that holds one.
func selectsByIdentifier(node plan.Node) bool {
	scan, _ := findFirstScan(node, nil)
	if scan == nil || len(scan.Matches) == 0 {
		return false
	}
	family := scan.Index.Keys[0].Type.Family
	return scan.Index.Unique || family == types.FamilyInt || family == types.FamilyUUID
}

// measureJoin returns inner with the entries and matches that a probe has found for the first rows of outer.
func (j *joinPlanner) measureJoin(outer partialJoin, inner path) path {
	if distinct, isDistinct := outer.node.(*plan.Distinct); isDistinct {
		outer.node = distinct.Input
	}
	outerScan, isOuterScan := outer.node.(*plan.Scan)
	scan, isScan := inner.node.(*plan.Scan)
	if !isOuterScan || !isScan || !scan.IsCorrelated || !canProbeKeys(outerScan, nil) || !canProbeKeys(scan, plan.NewColumnSet(outerScan.Columns...)) ||
		scan.IsPointLookup() && (len(listSampledFilters(scan)) == 0 || !stopsEarly(outer.path, j.request)) {
		return inner
	}
	// The probe computes keys from outer rows that the policies may hide, which its duration and the chosen plan would reveal.
	if slices.ContainsFunc(j.items, func(item *joinItem) bool {
		return len(item.source.SecurityConditions) > 0 && item.outputs.Intersects(outer.outputs)
	}) {
		return inner
	}
	measurement, isKnown := j.requestProbe(plan.ProbeJoin, scan, outerScan)
	if !isKnown || inner.estimate.matchCount == 0 {
		return inner
	}
	entryCount := max(estimateEntryCount(measurement, unfinishedSpanFactor), 1.0/unfinishedSpanFactor)
	growth := entryCount / inner.estimate.entryCount
	inner.runCost, inner.estimate.entryCount = inner.runCost*growth, entryCount
	switch {
	case measurement.PassFraction > 0:
		inner.estimate.matchCount = entryCount * measurement.PassFraction
	case measurement.SampleSize > 0 && stopsEarly(outer.path, j.request):
		// No first row has a match, so the consumer may not stop early at all.
		inner.estimate.matchCount = 1e-9
	default:
		inner.estimate.matchCount *= growth
	}
	return inner
}

// canReplaceLookups reports whether one read of an inner input is of known cost, and so may stand for lookups in an index.
func (p *planner) canReplaceLookups(input path) bool {
	return input.estimate.isBounded && !p.ModifiesData && !p.LocksRows
}
