package exec

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/baltra/baltradb/internal/admission"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/sql/inverted"
	"github.com/baltra/baltradb/internal/sql/plan"
	"github.com/baltra/baltradb/internal/sql/types"
)

// The sizes of the first round of probes. A later round multiplies them by its scale.
const (
	countLimit = 256
	sampleSize = 32
	// joinedRowCount is the number of outer rows whose entries in a non-unique index are counted, each up to joinCountLimit.
	joinedRowCount, joinCountLimit = 4, 128
	// maxProbedReadCount bounds the spans of one probe, of which an array has one per element.
	maxProbedReadCount = 256
)

// prober runs the probes of one plan. It reads in a transaction of its own, so that it adds no lock and no conflict to
// the statement's, and it ignores the errors of expressions, which the execution reports if it reaches them.
type prober struct {
	execution
	txn   kv.Txn
	scale int
}

// probeRun is one probe in progress.
type probeRun struct {
	plan.Probe
	reads []kv.Read // Of Scan.
	// startCount is the number of starts of Scan that reads stand for, and countLimit the entries to count in each.
	startCount, countLimit float64
	result                 plan.Measurement
	// query is that of Search, and termRuns count the entries of each of its terms.
	query    *inverted.Query
	termRuns []*probeRun
}

// runProbes adds the results of probes to measurements.
func runProbes(environment *Environment, txn kv.Txn, statement *plan.Statement, parameters []types.Datum, probes []plan.Probe,
	scale int, measurements plan.Measurements) error {
	p := &prober{txn: txn, scale: scale}
	p.initialize(&statement.Binding)
	p.attach(environment, &plan.Binding{DefaultOrder: statement.DefaultOrder})
	defer p.detach()
	copy(p.parameters, parameters)
	runs := make([]*probeRun, len(probes))
	for index, probe := range probes {
		runs[index] = &probeRun{Probe: probe, startCount: 1, countLimit: float64(countLimit * scale)}
	}
	for _, phase := range []func([]*probeRun) error{p.buildReads, p.countEntries, p.sampleRows} {
		if err := phase(runs); err != nil {
			return err
		}
	}
	for _, run := range runs {
		if run.Kind == plan.ProbeSearch {
			run.combineTermCounts()
		}
		run.result.EntryCount, run.result.PassFraction = roundToPowerOfTwo(run.result.EntryCount/run.startCount), roundToPowerOfTwo(run.result.PassFraction)
		if run.Kind != plan.ProbeJoin {
			// Fewer entries cost less than the round trip that reads them.
			run.result.EntryCount = max(run.result.EntryCount, 8)
		}
		// The size of a sample matters only if no row has passed.
		run.result.SampleSize = roundToPowerOfTwo(run.result.SampleSize)
		if run.result.PassFraction > 0 {
			run.result.SampleSize = float64(sampleSize * scale)
		}
		measurements[run.Key] = run.result
	}
	return nil
}

func roundToPowerOfTwo(value float64) float64 { return math.Exp2(math.Round(math.Log2(value))) }

func (p *prober) readBatch(reads []kv.Read) ([]kv.Result, error) {
	var results []kv.Result
	for batch := range slices.Chunk(reads, maxReadsPerRequest) {
		batchResults, err := p.txn.Read(p.environment.StatementContext, batch, kv.ReadOptions{})
		if err != nil {
			return nil, err
		}
		size := 0
		for index := range batchResults {
			size += batchResults[index].GetMemorySize()
		}
		if err := cmp.Or(p.reserve(size), p.meter.Step(len(batch))); err != nil {
			return nil, err
		}
		results = append(results, batchResults...)
	}
	return results, nil
}

// listReads returns the reads of spans for the current registers, and none if a key cannot be computed.
func listReads(spans *spanBuilder) []kv.Read {
	reads, _ := spans.appendReads(nil)
	return reads
}

// fetchRows returns about rowCounts[i] first rows of each of the lists of reads.
func (p *prober) fetchRows(lists [][]kv.Read, rowCounts []int) ([][]kv.Pair, error) {
	var reads []kv.Read
	for index := range lists {
		lists[index] = lists[index][:min(len(lists[index]), rowCounts[index])]
		for _, read := range lists[index] {
			if read.End != nil {
				read.Limit = rowCounts[index] / len(lists[index])
			}
			reads = append(reads, read)
		}
	}
	results, err := p.readBatch(reads)
	if err != nil {
		return nil, err
	}
	rows := make([][]kv.Pair, len(lists))
	for index, list := range lists {
		for _, result := range results[:len(list)] {
			rows[index] = append(rows[index], result.Pairs...)
		}
		results = results[len(list):]
	}
	return rows, nil
}

// visitPassingRows decodes each of rows into the registers of scan, and calls visit if it passes the filter.
func (p *prober) visitPassingRows(scan *plan.Scan, rows []kv.Pair, visit func()) error {
	decoder, filter := newDecoder(scan, scan.Columns), p.compile(scan.Filter)
	for _, row := range rows {
		if err := p.meter.Step(len(scan.Columns)); err != nil {
			return err
		}
		if decoder != nil {
			if err := decoder.Decode(row.Value, p.registers); err != nil {
				return err
			}
		}
		if passes, err := testCondition(filter); passes && err == nil {
			visit()
		}
	}
	return nil
}

// buildReads sets the reads of each run. Those of a join follow from the first rows of its outer scan.
func (p *prober) buildReads(runs []*probeRun) error {
	var joins []*probeRun
	var outerReads [][]kv.Read
	for _, run := range runs {
		if run.Kind == plan.ProbeSearch {
			p.buildTermRuns(run)
			continue
		}
		spans := p.newSpanBuilder(cmp.Or(run.Outer, run.Scan))
		if run.Outer != nil {
			joins, outerReads = append(joins, run), append(outerReads, listReads(&spans))
			continue
		}
		run.reads = listReads(&spans)
		if len(run.reads) > maxProbedReadCount {
			run.reads, run.startCount = run.reads[:maxProbedReadCount], maxProbedReadCount/float64(len(run.reads))
		}
	}
	outerRows, err := p.fetchRows(outerReads, slices.Repeat([]int{sampleSize * p.scale}, len(joins)))
	for index := 0; index < len(joins) && err == nil; index++ {
		run, maxStartCount := joins[index], float64(sampleSize*p.scale)
		if !run.Scan.IsPointLookup() {
			maxStartCount = joinedRowCount
		}
		spans := p.newSpanBuilder(run.Scan)
		run.startCount, run.countLimit = 0, float64(joinCountLimit*p.scale)
		addStart := func() {
			if run.startCount < maxStartCount {
				run.reads, run.startCount = append(run.reads, listReads(&spans)...), run.startCount+1
			}
		}
		err = p.visitPassingRows(run.Outer, outerRows[index], addStart)
		if err == nil && run.startCount == 0 {
			err = p.visitPassingRows(&plan.Scan{Table: run.Outer.Table, Columns: run.Outer.Columns}, outerRows[index], addStart)
		}
		run.startCount = max(run.startCount, 1)
	}
	return err
}

// buildTermRuns leaves run without a query if that has too many terms or cannot be computed.
func (p *prober) buildTermRuns(run *probeRun) {
	query, err := p.compileSearchCondition(run.Search)()
	if err != nil || query == nil {
		return
	}
	if spans := query.AppendTermSpans(nil); len(spans) <= maxProbedReadCount {
		run.query = query
		for _, span := range spans {
			run.termRuns = append(run.termRuns, &probeRun{reads: []kv.Read{{Start: span.Start, End: span.End}}, startCount: 1,
				countLimit: run.countLimit / math.Sqrt(float64(len(spans)))})
		}
	}
}

// combineTermCounts sets the result of a ProbeSearch. Without a query, every row is a candidate.
func (r *probeRun) combineTermCounts() {
	if r.query == nil {
		r.result.EntryCount = math.MaxInt32
		return
	}
	r.result.EntryCount, r.result.IsLowerBound = r.query.EstimateRowCount(func() (float64, bool) {
		count := r.termRuns[0].result
		r.termRuns = r.termRuns[1:]
		return count.EntryCount, count.IsLowerBound
	})
}

// countEntries counts the entries of each read up to its run's limit, without fetching them.
func (p *prober) countEntries(runs []*probeRun) error {
	var reads []kv.Read
	var owners []*probeRun
	for _, run := range runs {
		runs = append(slices.Clip(runs), run.termRuns...)
	}
	for _, run := range runs {
		if run.Kind == plan.ProbeSample {
			continue
		}
		for _, read := range run.reads {
			if read.End == nil {
				run.result.EntryCount++
				continue
			}
			read.IndexJoin, read.Reverse, read.Selection = false, false, countSelection
			read.Limit = max(int(run.countLimit*run.startCount)/len(run.reads), sampleSize)
			reads, owners = append(reads, read), append(owners, run)
		}
	}
	for len(reads) > 0 {
		results, err := p.readBatch(reads)
		if err != nil {
			return err
		}
		pendingCount := 0
		for index, result := range results {
			read, run := reads[index], owners[index]
			run.result.EntryCount += float64(result.GetRowCount())
			read.Limit -= result.GetRowCount()
			switch hasMore := read.Advance(result); {
			case hasMore && read.Limit > 0:
				reads[pendingCount], owners[pendingCount] = read, run
				pendingCount++
			case hasMore:
				run.result.IsLowerBound = true
			}
		}
		reads, owners = reads[:pendingCount], owners[:pendingCount]
	}
	return nil
}

// sampleRows evaluates the filter of each run that has one on its first rows.
func (p *prober) sampleRows(runs []*probeRun) error {
	runs = slices.DeleteFunc(slices.Clone(runs), func(run *probeRun) bool { return run.Scan.Filter == nil })
	lists := make([][]kv.Read, len(runs))
	for index, run := range runs {
		lists[index] = run.reads
	}
	rows, err := p.fetchRows(lists, slices.Repeat([]int{sampleSize * p.scale}, len(runs)))
	for index := 0; index < len(runs) && err == nil; index++ {
		result, passCount := &runs[index].result, 0.0
		err = p.visitPassingRows(runs[index].Scan, rows[index], func() { passCount++ })
		result.SampleSize = float64(len(rows[index]))
		result.PassFraction = passCount / max(result.SampleSize, 1)
	}
	return err
}

// isInconclusive reports whether a larger probe than one of the given scale could give another result.
func isInconclusive(measurement plan.Measurement, scale int) bool {
	return measurement.IsLowerBound || measurement.PassFraction == 0 && 2*measurement.SampleSize >= float64(sampleSize*scale)
}

// estimateProbeCost returns the least that repeating a probe at the given scale costs, if storage has its rows in memory.
func estimateProbeCost(measurement plan.Measurement, scale int) admission.Cost {
	const sampledRowCost, countedEntryCost = admission.Cost(2 * time.Microsecond), admission.Cost(20)
	if measurement.IsLowerBound {
		return countedEntryCost * admission.Cost(countLimit*scale)
	}
	return sampledRowCost * admission.Cost(sampleSize*scale)
}
