package command

import (
	"github.com/baltra/baltradb/internal/sql/ddl"
	"github.com/baltra/baltradb/internal/sql/portal"
)

// startConcurrentChange ignores CONCURRENTLY in a transaction of several statements, with which change must commit or roll back.
func (e *Executor) startConcurrentChange(p *portal.Portal, change *ddl.ConcurrentChange) error {
	e.Runner.BeginQuery()
	if !p.IsLast || !e.Runner.CanCommitInSteps() || e.Runner.IsReadOnly() {
		return e.startUtility(p)
	}
	e.environment.Meter.ExpectColdCode()
	result, err := e.Runner.RunConcurrentChange(change)
	for _, notice := range result.Notices {
		e.addNotice(notice)
	}
	p.Command = result.Tag
	return err
}
