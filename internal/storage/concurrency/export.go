package concurrency

import (
	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/kv/message"
)

func (a *attempt) beginExport(*message.BeginExport) error {
	if a.header == nil {
		return message.StatusNotFound
	}
	a.selectIncarnation(a.header.Incarnation)
	details := a.getDetails()
	a.tenant.mutex.Lock()
	// Sequences in other ranges change without a command at home.
	if a.view.stateToken == 0 && len(a.view.proposals) == 0 && len(a.view.registrations) == 0 && a.bounds.ContainsSpan(keys.RelativeSpan) {
		a.view.stateToken = a.server.config.Random()
	}
	if kv.Version(a.view.writtenAt.overall.Load()) <= a.appliedVersion {
		a.response.Token = a.view.stateToken
	}
	a.tenant.mutex.Unlock()
	a.response.Version, details.Databases = a.appliedVersion, []kv.DatabaseInfo{{Header: *a.header}}
	err := a.iterateTasks(func(task *message.Task) {
		if task.Version <= a.appliedVersion && (task.Kind == message.TaskMeasure || task.Kind == message.TaskReclaim) {
			details.DroppedSpans = append(details.DroppedSpans, task.Spans...)
		}
	})
	if err != nil {
		return err
	}
	return a.checkHeaderUnchanged()
}
