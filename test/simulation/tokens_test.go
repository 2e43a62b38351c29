package simulation

import (
	"context"
	"net/http"
	"testing"
	"time"

	"github.com/baltra/baltradb/internal/admin/adminapi"
)

// TestTokenRevocation checks that every query node accepts a token after its creation, and none after its revocation.
func TestTokenRevocation(t *testing.T) {
	runSeeds(t, func(s *simulation) {
		c := s.startCluster("source", 3, s.objectStore.formatURL("backup"))
		checkToken := func(token adminapi.CreatedToken, isRevoked bool) {
			for _, queryNode := range c.queryNodes {
				url := "http://" + queryNode.FormatAddress(httpPort)
				err := callWithTimeout(func(ctx context.Context) error {
					_, err := adminapi.NewClientOnNetwork(s.clientProcess, []string{url}, token.Secret, nil).GetDefaultBudget(ctx)
					return err
				})
				if isRevoked && err == nil || !isRevoked && adminapi.HasStatus(err, http.StatusUnauthorized) {
					s.reportViolation("%s answers token %s with error %v, and isRevoked is %t", url, token.ID, err, isRevoked)
				}
			}
		}
		var revokedTokens []adminapi.CreatedToken
		stopClient := startLoops(1, func(int) time.Duration {
			var token adminapi.CreatedToken
			if callWithTimeout(func(ctx context.Context) (err error) {
				token, err = c.client.Admin.CreateToken(ctx, adminapi.TokenRequest{Scope: adminapi.ReadOnlyScope})
				return err
			}) != nil {
				return time.Second
			}
			checkToken(token, false)
			if callWithTimeout(func(ctx context.Context) error { return c.client.Admin.RevokeToken(ctx, token.ID) }) == nil {
				checkToken(token, true)
				revokedTokens = append(revokedTokens, token)
			}
			return time.Second
		})
		c.injectFaults(30 * time.Second)
		stopClient()
		if len(revokedTokens) == 0 {
			s.reportViolation("no token was revoked")
		}
		for _, token := range revokedTokens {
			checkToken(token, true)
		}
	})
}
