package backup

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/baltra/baltradb/internal/backup/manifest"
	"github.com/baltra/baltradb/internal/panics"
)

// Every inspectionRoundCount rounds, a node looks for its newest segments and for requested repairs.
const inspectionRoundCount = 4

// manifestMaintenance is the state of the work on the manifest that no upload waits for.
type manifestMaintenance struct {
	// Each successful round signals logRounds and checkpointRounds.
	logRounds, checkpointRounds chan struct{}
	// imageRequests holds the names of the last listing of requested repairs.
	imageRequests        chan []string
	verificationRequests chan struct{}
	checkpointEpoch      atomic.Pointer[checkpointEpoch]
	knownGapIDs          atomic.Pointer[[]string]
	// verificationNonces are those of the last listing of requested repairs.
	verificationNonces []string
	// damageCount is the number of defects that the background verification has found.
	damageCount atomic.Int64
}

func newManifestMaintenance() *manifestMaintenance {
	return &manifestMaintenance{
		logRounds: make(chan struct{}, 1), checkpointRounds: make(chan struct{}, 1),
		imageRequests: make(chan []string), verificationRequests: make(chan struct{}, 1),
	}
}

func (m *manifestMaintenance) observeRound() {
	sendSignal(m.logRounds)
	sendSignal(m.checkpointRounds)
}

// serveRequests calls serve for each of requests, until ctx ends.
func serveRequests[Request any](ctx context.Context, u *Uploader, requests chan Request, serve func(Request) error) {
	for {
		select {
		case request := <-requests:
			if err := panics.Catch(func() error { return serve(request) }); err != nil {
				u.reportFailure(ctx, err)
			}
		case <-ctx.Done():
			return
		}
	}
}

// maintainManifest runs until ctx ends.
func (u *Uploader) maintainManifest(ctx context.Context) {
	// Checkpoints have a log of their own, so that they delay no upload.
	uploadWriter, checkpointWriter := u.config.getManifestWriter(), u.config.newManifestWriter(u.config.Client.GetHashKey(), ordinaryLogPeriodCount)
	var workers sync.WaitGroup
	defer workers.Wait()
	workers.Go(func() { u.verifyPeriodically(ctx) })
	workers.Go(func() {
		serveRequests(ctx, u, u.maintenance.imageRequests, func(names []string) error { return u.repairDatabases(ctx, names) })
	})
	workers.Go(func() {
		var repairedGapCount int
		serveRequests(ctx, u, u.maintenance.checkpointRounds, func(struct{}) error {
			gapCount := len(u.selectCheckpointEpoch().repairedGapIDs)
			if err := u.writeCheckpoints(ctx, checkpointWriter); err != nil {
				return err
			} else if gapCount > repairedGapCount {
				// A store that has lost a segment has probably lost other objects too.
				sendSignal(u.maintenance.verificationRequests)
			}
			repairedGapCount = gapCount
			return nil
		})
	})
	var roundCount int
	serveRequests(ctx, u, u.maintenance.logRounds, func(struct{}) (err error) {
		err = u.recordPendingCreations(ctx)
		// An idle cluster appends no segment after the finalization of its upgrade.
		for _, writer := range []*manifest.Writer{uploadWriter, checkpointWriter} {
			err = errors.Join(err, writer.RegisterCurrentLog(ctx, (*u.storeIDs.Load())[0]))
		}
		roundCount++
		if roundCount%inspectionRoundCount == 0 {
			err = errors.Join(err, u.inspectManifest(ctx, uploadWriter, checkpointWriter))
		}
		return errors.Join(err, uploadWriter.MergeSegments(ctx))
	})
}

func (u *Uploader) inspectManifest(ctx context.Context, writers ...*manifest.Writer) error {
	for _, writer := range writers {
		gapID, err := writer.FindLostTail(ctx, (*u.storeIDs.Load())[0])
		if err == nil && gapID != "" {
			err = u.config.Store.requestRepair(ctx, gapRepair, gapID)
		}
		if err != nil {
			return err
		}
	}
	requests, err := u.config.Store.listRepairRequests(ctx)
	if err != nil {
		return err
	}
	if !slices.Equal(requests[verificationRepair], u.maintenance.verificationNonces) {
		u.maintenance.verificationNonces = requests[verificationRepair]
		sendSignal(u.maintenance.verificationRequests)
	}
	u.maintenance.knownGapIDs.Store(new(requests[gapRepair]))
	select {
	case u.maintenance.imageRequests <- requests[databaseRepair]:
	default:
	}
	return nil
}
