package concurrency

import (
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/kv/message"
)

// handler describes how one message.Type is evaluated.
type handler struct {
	evaluate func(*attempt) error
	traits   traits
}

func newHandler[B message.Body](evaluate func(*attempt, B) error, traits traits) handler {
	return handler{evaluate: func(a *attempt) error { return evaluate(a, a.request.Body.(B)) }, traits: traits}
}

type traits uint16

const (
	// isWrite handlers run under the database's latch.
	isWrite traits = 1 << iota
	// isThrottled handlers start new work, and need tokens at home.
	isThrottled
	// skipsHeader handlers neither wait for a header change nor compare the header.
	skipsHeader
	// skipsConfirm handlers may succeed on a deposed leader, because a later step then fails.
	skipsConfirm
	// isBulk handlers always run in a scheduler slot.
	isBulk
	// defersLoad handlers are charged, but placement sees their load only when the commit is resolved. It would otherwise
	// isolate the database in the middle of a large commit, and the new leadership would abort that.
	defersLoad
	// isExportRead handlers run in tenant.exportShare.
	isExportRead
	// isBackupPage handlers read a bounded page, for which the node's uploader needs no slot.
	isBackupPage
	// skipsLatch handlers are writes that depend only on what the tenant's mutex guards. A large write holds the latch while it queues for a slot.
	skipsLatch
)

var handlers [message.TypeCount]handler

func init() {
	handlers = [...]handler{
		message.TypeRead:            newHandler((*attempt).read, isThrottled),
		message.TypeCheckConditions: newHandler((*attempt).checkConditions, isThrottled),
		message.TypeRefresh:         newHandler((*attempt).refresh, isThrottled),
		message.TypeAcquire:         newHandler((*attempt).acquire, isThrottled),
		message.TypeHeartbeat:       newHandler((*attempt).extendLeases, skipsHeader|skipsConfirm),
		message.TypeUnlock:          newHandler((*attempt).unlock, skipsHeader|skipsConfirm),
		message.TypeListLocks:       newHandler((*attempt).listLocks, isBulk),
		message.TypeCommit:          newHandler((*attempt).commit, isWrite|isThrottled),

		message.TypeFence:       newHandler((*attempt).fence, isWrite),
		message.TypeCheckGrowth: newHandler((*attempt).checkGrowth, 0),

		message.TypeRegister:    newHandler((*attempt).register, isWrite|isThrottled|skipsConfirm),
		message.TypePrepare:     newHandler((*attempt).prepare, isWrite|skipsHeader|defersLoad),
		message.TypeTakeVersion: newHandler((*attempt).takeVersion, isWrite|skipsConfirm),
		message.TypeValidate:    newHandler((*attempt).validatePrepared, skipsHeader),
		message.TypeDecide:      newHandler((*attempt).decide, isWrite|skipsHeader),
		message.TypeAbort:       newHandler((*attempt).abort, isWrite|skipsHeader|skipsConfirm),
		message.TypeGetOutcome:  newHandler((*attempt).getOutcome, skipsHeader),
		message.TypeResolve:     newHandler((*attempt).resolve, isWrite|skipsHeader),

		message.TypeMeasure:    newHandler((*attempt).measure, skipsHeader|isBulk),
		message.TypeReclaim:    newHandler((*attempt).reclaim, isWrite|skipsHeader|isBulk),
		message.TypeUpdateTask: newHandler((*attempt).updateTask, isWrite|skipsHeader),

		message.TypeAdvanceSequence: newHandler((*attempt).advanceSequence, isWrite|isThrottled),
		message.TypeSetSequence:     newHandler((*attempt).setSequence, isWrite|isThrottled),
		message.TypeGetSequence:     newHandler((*attempt).getSequence, isWrite|isThrottled),
		message.TypeCheckSequence:   newHandler((*attempt).checkSequence, isWrite|isThrottled),

		message.TypeOpen:     newHandler((*attempt).openDatabase, 0),
		message.TypeGetUsage: newHandler((*attempt).getUsage, isWrite),
		message.TypeCreate:   newHandler((*attempt).createDatabase, isWrite),
		message.TypeUpdate:   newHandler((*attempt).updateDatabase, isWrite),
		message.TypeDelete:   newHandler((*attempt).deleteDatabase, isWrite),
		message.TypeRestore:  newHandler((*attempt).restoreDatabase, isWrite),

		message.TypeBeginLoad:   newHandler((*attempt).beginLoad, isWrite),
		message.TypeLoadChunk:   newHandler((*attempt).loadChunk, isWrite|skipsHeader|isBulk),
		message.TypeRenewLoad:   newHandler((*attempt).renewLoad, isWrite|skipsHeader),
		message.TypeAbortLoad:   newHandler((*attempt).abortLoad, isWrite|skipsHeader),
		message.TypeBeginExport: newHandler((*attempt).beginExport, 0),

		message.TypeCreateSnapshot: newHandler((*attempt).createSnapshot, isWrite|isBulk),
		message.TypeListSnapshots:  newHandler((*attempt).listSnapshots, isBulk),
		message.TypeDeleteSnapshot: newHandler((*attempt).deleteSnapshot, isWrite),

		message.TypeReadChanges:      newHandler((*attempt).readChanges, skipsConfirm|isBulk|isBackupPage),
		message.TypeReadLoggedChunks: newHandler((*attempt).readLoggedChunks, skipsHeader|isBulk|isExportRead|isBackupPage),
		message.TypeReadSequences:    newHandler((*attempt).readSequences, skipsHeader|isBulk|isExportRead),
		message.TypeListTasks:        newHandler((*attempt).listTasks, skipsHeader|isBulk|isExportRead|isBackupPage),
		message.TypeLogEmptyChange:   newHandler((*attempt).logEmptyChange, isWrite),
		message.TypeAdvanceBackup:    newHandler((*attempt).advanceBackup, isWrite|skipsLatch),
		message.TypeListExtents:      newHandler((*attempt).listExtents, isBulk|isBackupPage),
		message.TypeUpdateExtents:    newHandler((*attempt).updateExtents, isWrite),
		message.TypeListDeletions:    newHandler((*attempt).listDeletions, isBulk|isBackupPage),
		message.TypeMarkBackupGap:    newHandler((*attempt).markBackupGap, isWrite),
		message.TypeAwaitBackup:      newHandler((*attempt).awaitBackup, skipsConfirm),

		message.TypeReadStream: newHandler((*attempt).readStream, skipsConfirm|isBulk),
	}
}

// footprint is what the steps that all requests share need to know about a body.
type footprint struct {
	// The addressed range must hold every key of reads, checks and mutations.
	reads     []kv.Read
	checks    []message.Check
	mutations []message.Mutation
	// spanCount is the number of other spans, which add only to the request's size.
	spanCount      int
	isSchemaChange bool
}

func getFootprint(body message.Body) footprint {
	switch body := body.(type) {
	case *message.Read:
		return footprint{reads: body.Reads, checks: body.Checks}
	case *message.CheckConditions:
		return footprint{mutations: body.Conditions}
	case *message.Acquire:
		return footprint{spanCount: len(body.Candidates)}
	case *message.Refresh:
		return footprint{checks: body.Checks}
	case *message.Commit:
		return footprint{checks: body.Checks, mutations: body.Mutations, isSchemaChange: body.IsSchemaChange}
	case *message.Register:
		return footprint{spanCount: len(body.Spans)}
	case *message.Prepare:
		return footprint{mutations: body.Mutations}
	case *message.Validate:
		return footprint{checks: body.Checks, mutations: body.Conditions}
	case *message.Create:
		return footprint{spanCount: len(body.Content.Pairs) + len(body.Snapshots)}
	case *message.Restore:
		return footprint{spanCount: len(body.Content.Pairs)}
	case *message.Resolve:
		return footprint{spanCount: len(body.Spans)}
	default:
		return footprint{}
	}
}

func (f *footprint) getKeyCount() int {
	return len(f.reads) + len(f.checks) + len(f.mutations) + f.spanCount
}
