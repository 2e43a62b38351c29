package concurrency

import (
	"bytes"
	"cmp"
	"math"

	"github.com/baltra/baltradb/internal/admission"
	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/kv/message"
	"github.com/baltra/baltradb/internal/storage/mvcc"
)

// headerSize is what a database's header and usage record count toward its range's size.
const headerSize = 200

// maxLoginCatalogSize bounds the catalog that is read for, sent to and held for a client that has not authenticated.
const maxLoginCatalogSize = 64 << 10

// openDatabase returns the header and, at the same snapshot, the catalog. A login, which names no incarnation, gets only a small one.
func (a *attempt) openDatabase(open *message.Open) error {
	if a.header == nil {
		return message.StatusNotFound
	}
	a.response.Version = a.appliedVersion
	a.tenant.mutex.Lock()
	a.getDetails().Databases = []kv.DatabaseInfo{{Header: *a.header, Usage: a.view.getUsageLocked()}}
	a.tenant.mutex.Unlock()
	if !open.LoadsCatalog || open.CachedSchemaVersion == a.header.SchemaVersion {
		return nil
	}
	a.selectIncarnation(a.header.Incarnation)
	a.reader.IgnoredIntents = a.request.IgnoredIntents
	options := mvcc.ReadOptions{Snapshot: a.appliedVersion, MaxCost: math.MaxInt64}
	isLogin := a.request.Incarnation == 0
	if !a.isLarge || isLogin {
		options.MaxCost = maxInlineCost
	}
	var catalog kv.Result
	for read, hasMore := (kv.Read{Start: keys.CatalogSpan.Start, End: keys.CatalogSpan.End}), true; hasMore; {
		result, err := a.reader.Read(read, options)
		if err != nil {
			return err
		}
		catalog.Pairs = append(catalog.Pairs, result.Pairs...)
		if isLogin && a.reader.GetBufferedSize() > maxLoginCatalogSize {
			a.reader.Cost = 0
			return nil
		} else if hasMore = read.Advance(result); hasMore && !a.isLarge {
			a.reader.Cost = 0
			return errNeedsSlot
		}
	}
	if isLogin {
		a.reader.Cost = 0
	}
	a.response.Results = append(a.response.Results, catalog)
	return a.checkHeaderUnchanged()
}

func (a *attempt) createDatabase(create *message.Create) error {
	if create.RecoveryTime != 0 {
		return a.recreateDatabase(create)
	} else if a.header != nil {
		return message.StatusExists
	} else if err := a.checkNotDeleted(create); err != nil {
		return err
	} else if err := a.checkContent(&create.Content); err != nil {
		return err
	}
	// The imported snapshots have the lowest versions.
	lastImportedVersion, rangeLeader := kv.Version(len(create.Snapshots)), a.view.leader
	rangeLeader.mutex.Lock()
	rangeLeader.issuedVersion = max(rangeLeader.issuedVersion, lastImportedVersion)
	rangeLeader.mutex.Unlock()
	pending := &proposal{sizeDelta: headerSize, databaseCountDelta: 1}
	return a.proposeHeader(pending, func(version kv.Version) *kv.Header {
		// The source of a copy may have the versions of another cluster.
		header := create.Header
		header.RecoveryVersion = 0
		header.Incarnation, header.SchemaVersion = a.writeContentLocked(pending, &create.Content, version), version
		for _, snapshot := range create.Snapshots {
			a.writeSnapshot(pending, snapshot)
		}
		a.writeExtents(header.CreationVersion, create.Extents...)
		a.view.backup.Cursor = lastImportedVersion
		return &header
	})
}

func (a *attempt) restoreDatabase(restore *message.Restore) error {
	if err := a.checkContent(&restore.Content); err != nil {
		return err
	} else if restore.ExpectedSchemaVersion != 0 && restore.ExpectedSchemaVersion != a.header.SchemaVersion {
		return message.StatusConditionFailed
	}
	pending := new(proposal)
	return a.proposeHeader(pending, func(version kv.Version) *kv.Header {
		header := *a.header
		header.CreationVersion, header.FirstIncarnation = header.GetCreationVersion(), cmp.Or(header.FirstIncarnation, header.Incarnation)
		header.Incarnation, header.SchemaVersion = a.writeContentLocked(pending, &restore.Content, version), version
		a.writeSnapshot(pending, a.completeSnapshot(restore.Replaced, version))
		a.reclaimIncarnation(pending, a.header.Incarnation, version)
		a.tenant.sequences = nil
		return &header
	})
}

func (a *attempt) updateDatabase(body *message.Update) error {
	if a.header == nil {
		return message.StatusNotFound
	}
	header, update := *a.header, body.Header
	if len(update.Verifier) > 0 {
		header.Verifier = update.Verifier
	}
	if body.SetsOperatorVerifier {
		header.OperatorVerifier = update.OperatorVerifier
	}
	if body.SetsReadOnlyVerifier {
		header.ReadOnlyVerifier = update.ReadOnlyVerifier
	}
	if body.SetsSuspension {
		header.IsSuspended = update.IsSuspended
	}
	if body.SetsDeleteProtection {
		header.IsDeleteProtected = update.IsDeleteProtected
	}
	replaceIfSet(&header.Budget.RUPerSecond, update.Budget.RUPerSecond)
	replaceIfSet(&header.Budget.BurstRU, update.Budget.BurstRU)
	replaceIfSet(&header.Budget.MaxStorageSize, update.Budget.MaxStorageSize)
	replaceIfSet(&header.Budget.MaxRUPerSecond, update.Budget.MaxRUPerSecond)
	replaceIfSet(&header.Budget.AutoscaleRUPerDay, update.Budget.AutoscaleRUPerDay)
	pending := &proposal{storesUsage: header.Budget != a.header.Budget}
	return a.proposeHeader(pending, func(kv.Version) *kv.Header {
		// The bucket is stored with the header, since its deficit is relative to the burst.
		if header.Budget != a.header.Budget {
			a.tenant.bucket.ChangeBudget(a.header.Budget, header.Budget, a.now)
			a.view.usage.volume = admission.WriteVolume{}
		}
		return &header
	})
}

func replaceIfSet(field *int64, value int64) {
	if value >= 0 {
		*field = value
	}
}

func (a *attempt) deleteDatabase(deletion *message.Delete) error {
	if deletion.IsAbsent {
		return a.deleteAbsentDatabase()
	} else if a.header.IsDeleteProtected {
		return message.StatusDeleteProtected
	} else if err := a.findLoad(); err != nil {
		return err
	} else if hasSnapshots, err := a.hasSnapshots(); err != nil {
		return err
	} else if hasSnapshots {
		a.deleteAllSnapshots()
	}
	pending := &proposal{sizeDelta: -headerSize, databaseCountDelta: -1}
	return a.proposeHeader(pending, func(version kv.Version) *kv.Header {
		a.writer.Set(keys.UsageSpace, a.tenant.prefix, nil, nil)
		a.endLoad(pending, 0, version)
		a.reclaimIncarnation(pending, a.header.Incarnation, version)
		a.view.usage, a.tenant.unstoredUsage, a.tenant.bucket = usageRecord{}, kv.Usage{}, admission.Limiter{}
		a.view.isDeleting, a.tenant.sequences = true, nil
		return nil
	})
}

// proposeHeader commits the header that makeHeaderLocked returns.
func (a *attempt) proposeHeader(pending *proposal, makeHeaderLocked func(kv.Version) *kv.Header) error {
	return a.proposeForOperator(pending, func(version kv.Version) {
		a.view.isDeleting = false
		header := makeHeaderLocked(version)
		a.writeHeader(pending, header)
		if header != nil {
			a.tenant.bucketBudget = header.Budget
		}
	})
}

// proposeForOperator commits what writeLocked writes. The operator's requests cost the database nothing.
func (a *attempt) proposeForOperator(pending *proposal, writeLocked func(kv.Version)) error {
	a.isCharged, pending.commitID, pending.checkLocked = false, a.request.CommitID, a.useLifecycleTokenLocked
	return a.propose(pending, newVersion, func(version kv.Version) {
		writeLocked(version)
		a.writer.SetOutcome(a.tenant.prefix, a.request.CommitID, version, true)
	})
}

// listDatabases serves message.List, which concerns no single tenant.
func (o *operation) listDatabases(list *message.List) {
	rangeLeader := o.server.findLeader(o.clusterKey)
	if rangeLeader == nil {
		o.responder.Redirect()
		return
	}
	details := &message.Details{Span: keys.Span{Start: rangeLeader.span.End}}
	engine, span := o.server.config.Engine, keys.Span{Start: o.clusterKey, End: rangeLeader.span.End}
	err := errNotLeader
	o.server.useEngine(func() {
		err = mvcc.IterateSpace(engine, keys.HeaderSpace, span, func(prefix, value []byte) (_ bool, err error) {
			database := kv.DatabaseInfo{Name: keys.GetDatabaseName(prefix)}
			if database.Header, err = decodeHeader(bytes.Clone(value)); err != nil {
				return false, err
			}
			usage, _, err := loadUsage(engine, prefix)
			database.Usage = usage.Usage
			details.Databases = append(details.Databases, database)
			return len(details.Databases) < list.Limit, err
		})
	})
	if needsRedirect(err) {
		o.responder.Redirect()
		return
	}
	reply := (&message.Response{Details: details}).Append(nil)
	if err != nil {
		reply = encodeFailure(err)
	}
	rangeLeader.leadership.Confirm(func(isConfirmed bool) {
		if isConfirmed {
			o.responder.Reply(reply, false)
		} else {
			o.responder.Redirect()
		}
	})
}
