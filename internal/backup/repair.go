package backup

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/baltra/baltradb/internal/kv/message"
)

// repairKind starts the name of an empty object in repairs/, with which any process asks the leaders for a repair.
type repairKind string

const (
	// databaseRepair precedes the name of a database that needs a new base image. Its leader deletes the request.
	databaseRepair repairKind = "database"
	// gapRepair precedes a manifest.Gap.ID. Every leader then writes a checkpoint. The request stays until the gap's log is deleted.
	gapRepair repairKind = "gap"
	// verificationRepair precedes a nonce. Every node starts a verification when that changes.
	verificationRepair repairKind = "verification"
)

// repairWorkerCount bounds a node's concurrent base images for repairs.
const repairWorkerCount = 4

func (s *Store) makeRepairPrefix() string { return s.clusterPrefix + "repairs/" }

func (s *Store) makeRepairKey(kind repairKind, name string) string {
	return s.makeRepairPrefix() + string(kind) + "." + name
}

func (s *Store) requestRepair(ctx context.Context, kind repairKind, name string) error {
	return s.writeMarker(ctx, s.makeRepairKey(kind, name))
}

func (s *Store) listRepairRequests(ctx context.Context) (map[repairKind][]string, error) {
	names := map[repairKind][]string{}
	return names, s.visitNames(ctx, s.makeRepairPrefix(), func(listed listedKey) bool {
		kind, name, _ := strings.Cut(listed.name, ".")
		names[repairKind(kind)] = append(names[repairKind(kind)], name)
		return true
	})
}

// requestVerification replaces the earlier requests.
func (s *Store) requestVerification(ctx context.Context) error {
	requests, err := s.listRepairRequests(ctx)
	if err == nil {
		err = s.requestRepair(ctx, verificationRepair, fmt.Sprint(generateNonce()))
	}
	for _, nonce := range requests[verificationRepair] {
		if err == nil {
			err = ignoreMissingObject(s.deleteKey(ctx, s.makeRepairKey(verificationRepair, nonce)))
		}
	}
	return err
}

// repairDatabases serves the requests for those of names that this node leads.
func (u *Uploader) repairDatabases(ctx context.Context, names []string) error {
	var repairs errgroup.Group
	repairs.SetLimit(repairWorkerCount)
	for _, name := range names {
		repairs.Go(func() error {
			if !u.node.IsLeader(u.config.Client.OpenChangeLog(name).GetHomeKey()) {
				return nil
			} else if err := u.config.replaceChain(ctx, name, *u.storeIDs.Load()); err != nil && !errors.Is(err, message.StatusNotFound) {
				return err
			}
			return ignoreMissingObject(u.config.Store.deleteKey(ctx, u.config.Store.makeRepairKey(databaseRepair, name)))
		})
	}
	return repairs.Wait()
}

// replaceChain adds a base image at a database's cursor, so that its current and later states need no earlier object.
func (c *Config) replaceChain(ctx context.Context, name string, storeIDs []uint64) error {
	ctx, cancel := context.WithTimeout(ctx, c.getUploadTimeout())
	defer cancel()
	exported := c.newExport(name, storeIDs, true)
	if err := exported.exportImage(ctx); err != nil {
		return err
	}
	image := exported.extents[0]
	if image.archive == nil {
		defer image.abort()
		if err := image.startArchive(ctx); err != nil {
			return err
		} else if err := image.finish(ctx); err != nil {
			return err
		}
	}
	if err := c.recordExports(ctx, exportedJob{export: exported}); err != nil {
		return err
	}
	return exported.indexImage(ctx)
}
