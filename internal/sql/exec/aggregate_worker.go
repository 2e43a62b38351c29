package exec

import (
	"context"

	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/sql/builtins"
	"github.com/baltra/baltradb/internal/sql/plan"
	"github.com/baltra/baltradb/internal/sql/types"
)

// aggregateWorker is an execution of an aggregate's plan on a goroutine and a meter of its own, over some of its rows.
type aggregateWorker struct {
	execution
	leader    *parallelAggregation
	aggregate *aggregate
	source    batchScan
	batches   chan rowBatch
	// groupCounts is 0, and then the number of groups after each batch.
	groupCounts []int
}

// rowBatch is one reply to a scan.
type rowBatch struct {
	kv.Result
	unread keys.Span // As in tableSubstitute.
}

// absentSession stands for the session's state, which is not safe for concurrent use. Each of its methods panics, and so
// makes the aggregate start over without workers.
type absentSession struct {
	builtins.Session
	types.ObjectNames
	CatalogObserver
}

func (p *parallelAggregation) newWorker() *aggregateWorker {
	parent := p.aggregate.execution
	w := &aggregateWorker{execution: execution{statement: parent.statement}, leader: p, batches: make(chan rowBatch), groupCounts: []int{0}}
	w.initialize(parent.binding)
	copy(w.registers, parent.registers)
	copy(w.parameters, parent.parameters)
	w.aggregate = w.newAggregate(p.aggregate.node, w.buildInput(p.aggregate.node.Input, p.indexes))
	environment := &Environment{CatalogObserver: absentSession{}, Context: builtins.Context{
		Settings: parent.context.Settings, StatementTime: parent.context.StatementTime, Meter: parent.meter.NewWorker(), Session: absentSession{}}}
	environment.Host, environment.Names, environment.BufferMeter = environment, absentSession{}, environment.Meter
	environment.Meter.SetReporter(w)
	w.attach(environment, &plan.Binding{DefaultOrder: parent.binding.DefaultOrder})
	w.literalLocation, w.literalTime = parent.literalLocation, parent.literalTime
	return w
}

// buildInput is build for the nodes that plan.Aggregate.IsParallelizable allows. indexes has the tables of the hash joins.
func (w *aggregateWorker) buildInput(node plan.Node, indexes []*rowIndex) operator {
	switch n := node.(type) {
	case *plan.Project:
		return w.newProject(n, w.buildInput(n.Input, indexes))
	case *plan.Filter:
		return &filter{w.buildInput(n.Input, indexes), &w.execution, w.compile(n.Condition)}
	case *plan.HashRightJoin:
		join := &plan.NestedLoop{Outer: n.Probe, OuterColumns: n.ProbeColumns, Inner: &plan.HashLookup{Probes: n.Probes, Columns: n.BuildColumns}}
		if n.Condition == nil {
			return w.buildInput(join, indexes)
		}
		return w.buildInput(&plan.Filter{Input: join, Condition: n.Condition}, indexes)
	case *plan.NestedLoop:
		lookup, index := n.Inner.(*plan.HashLookup), indexes[0].shareWith(&w.execution)
		return &nestedLoop{execution: &w.execution, node: n,
			outer: w.prefetchProbes(w.buildInput(n.Outer, indexes[1:]), n.OuterColumns, lookup.Probes, index),
			inner: &sharedLookup{hashedInput{columns: lookup.Columns, probes: w.compileList(lookup.Probes), index: index}}}
	}
	w.source.scan = w.buildScan(node.(*plan.Scan))
	return &w.source
}

// shareWith returns a read-only copy of x whose work e is charged for.
func (x *rowIndex) shareWith(e *execution) *rowIndex {
	shared := &rowIndex{keys: new(*x.keys), rows: new(*x.rows), chains: x.chains, links: x.links}
	shared.keys.keys = new(*x.keys.keys)
	shared.keys.keys.memory, shared.rows.memory = memoryCharge{execution: e}, memoryCharge{execution: e}
	return shared
}

// sharedLookup is a hashLookup whose table another execution has loaded.
type sharedLookup struct{ hashedInput }

func (o *sharedLookup) open(int) error { return o.probe() }

// batchScan is a scan of the rows of one batch.
type batchScan struct {
	*scan
	batch rowBatch
}

func (o *batchScan) open(int) error {
	reader := &o.reader
	reader.reset()
	reader.reads = append(reader.reads, kv.Read{})
	reader.start(0)
	reader.states[0] = readState{Result: o.batch.Result, isComplete: true}
	if o.batch.unread.End != nil {
		reader.substitute.activate(o.batch.unread)
	}
	return reader.memory.grow(o.batch.GetMemorySize())
}

func (w *aggregateWorker) run() {
	leader, err := w.leader, errWorkerFailed
	w.meter.Start(leader.ctx)
	defer func() {
		// The execution without workers meets any other cause of a panic again, and reports it.
		_ = recover()
		w.meter.Stop()
		if err != nil {
			leader.cancel(err)
		}
		leader.reports <- workerReport{cost: w.meter.TakeUnreportedCost(), isLast: true}
	}()
	err = w.meter.RunInterruptible(w.consumeBatches)
}

func (w *aggregateWorker) consumeBatches() error {
	for w.receiveBatch() {
		if err := w.aggregate.consumeInput(); err != nil {
			return err
		}
		w.groupCounts = append(w.groupCounts, w.aggregate.carried.rowCount)
	}
	return nil
}

func (w *aggregateWorker) receiveBatch() (hasBatch bool) {
	w.meter.Pause()
	defer w.meter.Resume()
	select {
	case w.source.batch, hasBatch = <-w.batches:
	case <-w.leader.ctx.Done():
	}
	return hasBatch
}

// ReportCost implements admission.Reporter. It waits while the budget delays the session's goroutine.
func (w *aggregateWorker) ReportCost(context.Context) error {
	w.meter.Pause()
	defer w.meter.Resume()
	w.leader.reports <- workerReport{cost: w.meter.TakeUnreportedCost()}
	return nil
}
