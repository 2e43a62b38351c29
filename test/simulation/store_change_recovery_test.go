package simulation

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/baltra/baltradb/internal/admin/adminapi"
)

func TestRecoveryRestoresACheckpointedChainOfAFormerIdentity(t *testing.T) {
	runSeeds(t, func(s *simulation) {
		s.recoverAfterStoreChange("restored", "/recent/", "/archives/").requireItemCount(2)
	})
}

func TestRecoverySuspendsADatabaseBehindAnUnconfirmedChain(t *testing.T) {
	runSeeds(t, func(s *simulation) {
		s.recoverAfterStoreChange("suspended", "/recent/", "/archives/", "/manifest")
	})
}

// recoverAfterStoreChange loses a majority after the store has got a new identity, which has received no key with one of refusedKeyParts.
// The survivor lacks a row that was uploaded to the former identity.
func (s *simulation) recoverAfterStoreChange(expectedOutcome string, refusedKeyParts ...string) *cluster {
	s.mountID = "mounted"
	c := s.startShopCluster()
	survivor, lostNodes := c.storageNodes[0], c.storageNodes[1:]
	survivor.KillProcess()
	c.insertItem(1)
	for _, key := range s.listObjectKeys("backup") {
		// The operator declares the next identity the successor of this one.
		if prefix, storeID, isIdentity := strings.Cut(key, "/identity/"); isIdentity {
			_, err := s.objectStore.backend.PutObject("backup", prefix+"/replaces-"+storeID, map[string]string{}, strings.NewReader(""), 0, nil)
			s.requireNoError(err, "create the successor's marker")
		}
	}
	s.objectStore.setFaults(objectStoreFaults{refusedKeyParts: refusedKeyParts})
	c.retryUntilSuccess("the change of the store", func(ctx context.Context) error {
		_, err := c.client.Admin.SetBackupStore(ctx, adminapi.BackupStoreChange{URL: c.backupURL, Method: "abandon"})
		return err
	})
	time.Sleep(time.Minute)
	for _, lost := range lostNodes {
		lost.KillProcess()
	}
	s.objectStore.setFaults(objectStoreFaults{})
	c.startNode(survivor)
	if reported, _ := c.recoverRanges(); len(reported) != 1 || reported[0].Outcome != expectedOutcome {
		c.reportViolation("the report has %+v, expected one database with the outcome %q", reported, expectedOutcome)
	}
	return c
}
