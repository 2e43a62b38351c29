package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/baltra/baltradb/internal/backup/manifest"
	"github.com/baltra/baltradb/internal/codec"
	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv/message"
	"github.com/baltra/baltradb/internal/panics"
)

// VerificationReport is the result of Store.VerifyBackup.
type VerificationReport struct {
	DatabaseCount int `json:"database_count"`
	ObjectCount   int `json:"object_count"`
	// Failures holds the error of each database whose latest state cannot be restored, by name.
	Failures map[string]string `json:"failures,omitempty"`
	// DamagedObjects holds the error of each missing or corrupt object that no earlier verification has reported, by key.
	DamagedObjects map[string]string `json:"damaged_objects,omitempty"`
	// ManifestGaps describes what the manifest lacks.
	ManifestGaps []string `json:"manifest_gaps,omitempty"`
	// LostHistory holds, by name, the time from which a damaged object has changes. Snapshots and times from then until the next base image
	// cannot be restored. No repair changes that.
	LostHistory map[string]string `json:"lost_history,omitempty"`
}

// CountDefects ignores the lost history that an earlier verification has reported.
func (r *VerificationReport) CountDefects() int {
	return len(r.Failures) + len(r.DamagedObjects) + len(r.ManifestGaps)
}

// verification reads every object that the manifest lists for the live databases of some spans.
type verification struct {
	store *Store
	// damages has a key for each object that has been read. Its value is nil if that is intact.
	damages map[message.ObjectID]*objectDamage
	report  VerificationReport
	// The following fields are the arguments of requestRepairs.
	hashKey             []byte
	gapIDs, brokenNames []string
	damageRecords       []message.ManifestRecord
	// observeRepairs, if set, gets the number of defects in a slice. repairError is the first failure to request a repair, as in a read-only store.
	observeRepairs func(defectCount int)
	repairError    error
}

type objectDamage struct {
	cause error
	// extentOffsets are those of the corrupt extents. If it is nil, the object is missing or its directory is corrupt, and no extent is trusted.
	extentOffsets []int64
}

func isDamagedObject(err error) bool {
	return isMissingObject(err) || errors.Is(err, codec.ErrMalformed)
}

func (s *Store) newVerification() *verification {
	return &verification{
		store: s, damages: map[message.ObjectID]*objectDamage{},
		report: VerificationReport{Failures: map[string]string{}, DamagedObjects: map[string]string{}, LostHistory: map[string]string{}},
	}
}

// VerifyBackup checks the databases of one of partCount disjoint sets of names. It asks the cluster to repair what it can, if that runs.
// The report is valid if only that request fails.
func (s *Store) VerifyBackup(ctx context.Context, partIndex, partCount int) (VerificationReport, error) {
	v := s.newVerification()
	content, err := s.loadContent(ctx, nil, keys.DatabasesSpan)
	if err == nil {
		err = v.verifySpan(ctx, content, manifest.MakePartSpan(partIndex, partCount))
	}
	return v.report, cmp.Or(err, v.repairError)
}

func (v *verification) verifySpan(ctx context.Context, content *backupContent, span keys.Span) error {
	v.hashKey = content.hashKey
	return content.visitManifest(ctx, span, func(slice *manifest.Slice, decoded *inventory) error {
		return v.verifySlice(ctx, content, slice, decoded, len(slice.Gaps) > 0)
	})
}

// verifySlice reports only the damage that a later listing of the manifest confirms, since a running cluster deletes garbage meanwhile.
func (v *verification) verifySlice(ctx context.Context, content *backupContent, slice *manifest.Slice, decoded *inventory, needsConfirmation bool) error {
	group, err := content.findDatabasesInSlice(ctx, decoded, func(string) bool { return true })
	if err != nil {
		return err
	}
	maps.DeleteFunc(group.databasesByName, func(_ string, databases []*storedDatabase) bool { return databases[len(databases)-1].isDeleted() })
	extents, err := group.listNeededExtents(slice.WindowStart)
	if err != nil {
		return err
	}
	hasNewDamage, err := v.checkObjects(ctx, extents)
	if err != nil {
		return err
	} else if hasNewDamage || needsConfirmation {
		later, err := v.store.loadContent(ctx, content.hashKey, slice.Span)
		if err != nil {
			return err
		}
		return later.visitManifest(ctx, slice.Span, func(slice *manifest.Slice, decoded *inventory) error {
			return v.verifySlice(ctx, later, slice, decoded, false)
		})
	}
	for _, gap := range slice.Gaps {
		if !slices.Contains(v.report.ManifestGaps, gap.Description) {
			v.report.ManifestGaps, v.gapIDs = append(v.report.ManifestGaps, gap.Description), append(v.gapIDs, gap.ID)
		}
	}
	for _, databases := range group.databasesByName {
		database := databases[len(databases)-1]
		v.reportDatabase(database, extents[database.key], decoded.isKnownDamage)
	}
	v.requestRepairs(ctx)
	return nil
}

// listNeededExtents applies retention to listExtents, since the record of an extent can outlast that of its removal or damage.
func (g *databaseGroup) listNeededExtents(windowStart int64) (map[databaseKey][]message.Extent, error) {
	extents, err := g.listExtents()
	for _, databases := range g.databasesByName {
		database := databases[len(databases)-1]
		snapshots, err := database.listSnapshots()
		if err != nil {
			return nil, err
		}
		index := rebuildIndex(slices.Clone(extents[database.key]), database.lastVersion)
		_, expired := divideIndex(index, countExtentsBeforeWindow(index, windowStart), snapshots)
		expiredOriginals, copyTimes := newOriginalExtents(expired), map[message.Extent]int64{}
		for _, extent := range extents[database.key] {
			if key := clearLocation(extent); extent.Object.IsArchive {
				copyTimes[key] = max(copyTimes[key], extent.Object.Time)
			}
		}
		extents[database.key] = slices.DeleteFunc(extents[database.key], func(extent message.Extent) bool {
			_, isExpired := expiredOriginals[clearLocation(extent)]
			// The collector copies only objects from before the window.
			return isExpired || extent.Object.Time < min(windowStart, copyTimes[clearLocation(extent)])
		})
	}
	return extents, err
}

// isDeleted reports whether the manifest has a deletion of d that no rollback has undone.
func (d *storedDatabase) isDeleted() bool {
	return slices.ContainsFunc(d.deletions, func(found tombstone) bool { return found.writeTime.UnixMicro() >= d.finder.getLastRestartTime(found) })
}

// checkObjects reads those of extents that v.damages lacks.
func (v *verification) checkObjects(ctx context.Context, extents map[databaseKey][]message.Extent) (hasDamage bool, _ error) {
	unchecked := map[message.ObjectID]bool{}
	for _, listed := range extents {
		for _, extent := range listed {
			if _, isChecked := v.damages[extent.Object]; !isChecked {
				unchecked[extent.Object] = true
			}
		}
	}
	var mutex sync.Mutex
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(directoryReaderCount)
	for id := range unchecked {
		group.Go(func() error {
			var damage *objectDamage
			err := panics.Catch(func() (err error) {
				damage, err = v.store.checkObject(ctx, id)
				return err
			})
			if isDamagedObject(err) {
				damage = &objectDamage{cause: err}
			} else if err != nil {
				return err
			}
			mutex.Lock()
			defer mutex.Unlock()
			v.damages[id], v.report.ObjectCount, hasDamage = damage, v.report.ObjectCount+1, hasDamage || damage != nil
			return nil
		})
	}
	err := group.Wait()
	return hasDamage, err
}

// checkObject decodes the directory and every extent of an object, and returns the corrupt extents.
func (s *Store) checkObject(ctx context.Context, id message.ObjectID) (damage *objectDamage, _ error) {
	size, err := s.getSize(ctx, s.makeObjectKey(id))
	if err != nil {
		return nil, err
	}
	entries, err := s.readDirectory(ctx, storedObject{id: id, size: size})
	if len(entries) == 0 {
		return nil, err
	}
	last := entries[len(entries)-1]
	reader := s.newRangeReader(ctx, id, 0, last.Offset+last.Size)
	defer reader.close()
	for _, listed := range entries {
		if listed.Object != id || listed.Offset+listed.Size > size {
			return nil, fmt.Errorf("%w: the directory describes %d bytes of %s", codec.ErrMalformed, listed.Offset+listed.Size, s.makeObjectKey(listed.Object))
		} else if reader.offset != listed.Offset {
			reader.close()
			reader.offset = listed.Offset
		}
		if err := visitChanges(reader, listed.Size, func(*message.Change) error { return nil }); errors.Is(err, codec.ErrMalformed) {
			damage = cmp.Or(damage, &objectDamage{cause: err})
			damage.extentOffsets = append(damage.extentOffsets, listed.Offset)
		} else if err != nil {
			return nil, err
		}
	}
	return damage, nil
}

func (v *verification) isExtentDamaged(extent message.Extent) bool {
	damage := v.damages[extent.Object]
	return damage != nil && (damage.extentOffsets == nil || extent.Size > 0 && slices.Contains(damage.extentOffsets, extent.Offset))
}

func (v *verification) reportDatabase(database *storedDatabase, extents []message.Extent, isKnownDamage map[objectUse]bool) {
	v.report.DatabaseCount++
	name := database.key.name
	chain, err := database.findChain()
	if database.isOnlyInFormerStore() || errors.Is(err, errNeverUploaded) {
		// The uploader has this work already.
		v.report.Failures[name] = errNeverUploaded.Error()
		if database.mayBeLostUnsaved() {
			v.report.Failures[name] += "; if `range recover` has reported it as lost, delete its name"
		}
		return
	}
	if index := slices.IndexFunc(chain, v.isExtentDamaged); index >= 0 {
		err = fmt.Errorf("the object %s is missing or corrupt", v.store.makeObjectKey(chain[index].Object))
	}
	if err != nil {
		v.report.Failures[name], v.brokenNames = err.Error(), append(v.brokenNames, name)
	}
	record := message.ManifestRecord{DatabasePrefix: keys.MakeDatabasePrefix(v.hashKey, name), Kind: message.ManifestDamage, DatabaseID: database.key.id}
	firstTime := latestPosition.time
	for _, extent := range extents {
		if !v.isExtentDamaged(extent) {
			continue
		} else if !isKnownDamage[objectUse{database.key, extent.Object}] {
			v.report.DamagedObjects[v.store.makeObjectKey(extent.Object)] = v.damages[extent.Object].cause.Error()
			record.Objects = append(record.Objects, extent.Object)
		}
		firstTime = min(firstTime, extent.FirstTime)
		v.report.LostHistory[name] = formatTime(firstTime)
	}
	if len(record.Objects) > 0 {
		v.damageRecords = append(v.damageRecords, record)
	}
}

// requestRepairs covers the defects since its last call.
func (v *verification) requestRepairs(ctx context.Context) {
	// Keys without a checkpoint get one from their next leader.
	requests := map[repairKind][]string{gapRepair: slices.DeleteFunc(v.gapIDs, func(id string) bool { return id == "" }), databaseRepair: v.brokenNames}
	if defectCount := len(requests[gapRepair]) + max(len(v.brokenNames), len(v.damageRecords)); defectCount > 0 && v.observeRepairs != nil {
		v.observeRepairs(defectCount)
	}
	var writes errgroup.Group
	writes.SetLimit(directoryReaderCount)
	for kind, names := range requests {
		for _, name := range names {
			writes.Go(func() error { return v.store.requestRepair(ctx, kind, name) })
		}
	}
	err := writes.Wait()
	if err == nil {
		err = v.store.recordAndMerge(ctx, Config{Store: v.store}.applyDefaults().newManifestWriter(v.hashKey, removalLogPeriodCount), v.damageRecords)
	}
	if err != nil {
		v.repairError = cmp.Or(v.repairError, fmt.Errorf("request the repair of the backup: %w", err))
	}
	v.gapIDs, v.brokenNames, v.damageRecords = nil, nil, nil
}
