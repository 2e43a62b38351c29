package exec

import (
	"context"
	"errors"
	"slices"

	"github.com/baltra/baltradb/internal/admission"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/sql/builtins"
)

const (
	// minParallelRowCount is the number of rows that an aggregate reads by itself.
	minParallelRowCount = 16_384
	// minRowsPerParallelGroup keeps the merge of the workers' groups, which is serial, a small part of the work.
	minRowsPerParallelGroup = 16
	maxWorkerCount          = 3
)

// errWorkerFailed means that an aggregate must start over without workers.
var errWorkerFailed = errors.New("a worker of a parallel aggregate needs the session, or more memory")

// parallelAggregation hands the replies of a large scan to workers in turn. Each filters, joins and aggregates its rows.
// The session's goroutine remains the only user of the transaction, and merges their groups at the end.
type parallelAggregation struct {
	aggregate *aggregate
	source    *scan
	// lookups and indexes belong to the hash joins above source, from the top down.
	lookups    []*hashLookup
	indexes    []*rowIndex
	isDisabled bool

	// These are set while there are workers.
	workers      []*aggregateWorker
	ctx          context.Context
	cancel       context.CancelCauseFunc
	reports      chan workerReport
	runningCount int
	batchCount   int
}

// workerReport is a worker's cost since its last report.
type workerReport struct {
	cost   admission.Cost
	isLast bool
}

// newParallelAggregation returns nil unless workers can compute o.
func newParallelAggregation(o *aggregate) *parallelAggregation {
	if !o.node.IsParallelizable || !o.execution.isReadOnly() {
		return nil
	}
	p := &parallelAggregation{aggregate: o}
	for input := o.input; p.source == nil; {
		switch current := input.(type) {
		case *scan:
			p.source = current
		case *project:
			input = current.operator
		case *filter:
			input = current.operator
		case *hashPrefetcher:
			input = current.input
		case *hashRightJoin:
			input, p.indexes = current.probe, append(p.indexes, current.build.index)
		case *nestedLoop:
			lookup, isHashed := current.inner.(*hashLookup)
			if !isHashed {
				return nil
			}
			input, p.lookups, p.indexes = current.outer, append(p.lookups, lookup), append(p.indexes, lookup.index)
		default:
			return nil
		}
	}
	p.source.reader.takeRows = p.dispatchRows
	return p
}

// run calls consumeInput, which resets the aggregate and reads its input, and adds the groups of the workers.
func (p *parallelAggregation) run(consumeInput func() error) error {
	defer p.releaseWorkers()
	p.isDisabled = false
	err := consumeInput()
	if err == nil && p.workers != nil {
		err = p.mergeWorkers()
	}
	if p.workers == nil || !errors.Is(err, errWorkerFailed) && !isOutOfMemory(err) {
		return err
	}
	p.releaseWorkers()
	p.isDisabled = true
	return consumeInput()
}

func (p *parallelAggregation) shouldStartWorkers() bool {
	o, reader := p.aggregate, &p.source.reader
	isUnloaded := func(lookup *hashLookup) bool { return !lookup.dependencies.isValid }
	cannotMerge := func(call *aggregateCall) bool {
		_, canMerge := call.aggregators[0].(builtins.MergingAggregator)
		return !canMerge || call.row != nil
	}
	return reader.fetchedCount >= max(minParallelRowCount, minRowsPerParallelGroup*o.carried.rowCount) && !p.isDisabled &&
		len(reader.reads) == 1 && o.carried.rowCount > 0 && o.execution.meter.GetSlotCount() > 1 &&
		!slices.ContainsFunc(p.lookups, isUnloaded) && !slices.ContainsFunc(o.calls, cannotMerge)
}

func (p *parallelAggregation) startWorkers() {
	e := p.aggregate.execution
	p.ctx, p.cancel = context.WithCancelCause(e.environment.StatementContext)
	p.reports, p.batchCount = make(chan workerReport, maxWorkerCount), 0
	for range min(e.meter.GetSlotCount(), maxWorkerCount) {
		worker := p.newWorker()
		p.workers, p.runningCount = append(p.workers, worker), p.runningCount+1
		go worker.run()
	}
}

// dispatchRows is pairReader.takeRows.
func (p *parallelAggregation) dispatchRows(result kv.Result) (isTaken bool, err error) {
	if p.workers == nil {
		if result.Resume == nil || !p.shouldStartWorkers() {
			return false, nil
		}
		p.startWorkers()
	}
	batch := rowBatch{Result: result}
	if substitute := p.source.reader.substitute; substitute.isActive() {
		batch.unread = substitute.unread
	}
	for !isTaken && err == nil {
		isTaken, err = p.waitForWorkers(p.workers[p.batchCount%len(p.workers)].batches, batch)
	}
	p.batchCount++
	return isTaken, err
}

// waitForWorkers sends batch to destination, which may be nil, unless a worker first fails or reports its cost.
func (p *parallelAggregation) waitForWorkers(destination chan<- rowBatch, batch rowBatch) (isSent bool, _ error) {
	meter := p.aggregate.execution.meter
	meter.Pause()
	defer meter.Resume()
	select {
	case destination <- batch:
		return true, nil
	case report := <-p.reports:
		cost := p.recordReport(report)
		for range len(p.reports) {
			cost += p.recordReport(<-p.reports)
		}
		return false, meter.ChargeAndReport(cost)
	case <-p.ctx.Done():
		return false, context.Cause(p.ctx)
	}
}

func (p *parallelAggregation) recordReport(report workerReport) admission.Cost {
	if report.isLast {
		p.runningCount--
	}
	return report.cost
}

// mergeWorkers adds the workers' groups in the order of their first rows, as an aggregate without workers has them.
func (p *parallelAggregation) mergeWorkers() (err error) {
	for _, worker := range p.workers {
		close(worker.batches)
	}
	for p.runningCount > 0 && err == nil {
		_, err = p.waitForWorkers(nil, rowBatch{})
	}
	if err == nil {
		err = context.Cause(p.ctx)
	}
	for batch := 0; batch < p.batchCount && err == nil; batch++ {
		worker := p.workers[batch%len(p.workers)]
		bounds := worker.groupCounts[batch/len(p.workers):]
		for group := bounds[0]; group < bounds[1] && err == nil; group++ {
			err = p.aggregate.mergeGroup(worker.aggregate, group)
		}
	}
	return err
}

// releaseWorkers returns once no worker reads the statement's hash tables.
func (p *parallelAggregation) releaseWorkers() {
	if p.cancel == nil {
		return
	}
	p.cancel(nil)
	meter := p.aggregate.execution.meter
	meter.Pause()
	for p.runningCount > 0 {
		meter.Charge(p.recordReport(<-p.reports))
	}
	meter.Resume()
	for _, worker := range p.workers {
		worker.meter.Shrink(worker.meter.GetUsedSize())
	}
	p.workers, p.ctx, p.cancel, p.reports = nil, nil, nil, nil
}

// mergeGroup accumulates one group of part, which has the same plan.
func (o *aggregate) mergeGroup(part *aggregate, partGroup int) (err error) {
	e, group := o.execution, 0
	if len(o.node.Keys) > 0 {
		e.storeRegisters(o.node.Carried, part.carried.getRow(partGroup))
		if group, err = o.findGroup(part.groups.keys.getRow(partGroup)); err != nil {
			return err
		}
	}
	for index := 0; index < len(o.calls) && err == nil; index++ {
		err = o.memory.mergeAggregators(o.calls[index].aggregators[group].(builtins.MergingAggregator), part.calls[index].aggregators[partGroup])
	}
	if err != nil {
		return err
	}
	return e.meter.Step(1 + len(o.calls))
}
