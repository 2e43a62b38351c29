package admin

import (
	"context"
	"errors"
	"fmt"
	"net/http"

	"github.com/maypok86/otter/v2"
	"golang.org/x/time/rate"

	"github.com/baltra/baltradb/internal/admin/tokens"
)

const (
	// Each request of a scoped token reads the system range and is charged to no budget, so a query node limits their rate.
	scopedRequestsPerSecond = 20
	scopedRequestBurst      = 100
	maxRateLimiterCount     = 10_000
)

type scopedTokenKey struct{}

// getScopedToken returns nil for a request with an admin token.
func getScopedToken(ctx context.Context) *tokens.Token {
	token, _ := ctx.Value(scopedTokenKey{}).(*tokens.Token)
	return token
}

// authenticate passes on the requests that carry an admin token or a scoped token. An admin token needs no storage.
func (s *server) authenticate(next http.Handler) http.Handler {
	limiters := otter.Must(&otter.Options[string, *rate.Limiter]{MaximumSize: maxRateLimiterCount})
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		ctx, secret := request.Context(), getBearerToken(request)
		if isAdminToken(s.ListTokens(), secret) {
			recordCaller(ctx, makeAdminTokenID(secret), adminScope)
			next.ServeHTTP(writer, request)
			return
		}
		id, isAuthentic := s.Tokens.DeriveID(secret)
		if !isAuthentic {
			writeUnauthorized(writer)
			return
		}
		recordCaller(ctx, id, "")
		limiter, _ := limiters.ComputeIfAbsent(id, func() (*rate.Limiter, bool) {
			return rate.NewLimiter(scopedRequestsPerSecond, scopedRequestBurst), false
		})
		if !limiter.Allow() {
			writer.Header().Set("Retry-After", "1")
			writeProblem(writer, http.StatusTooManyRequests, fmt.Sprintf("the token exceeds %d requests per second on this node", scopedRequestsPerSecond))
			return
		}
		readContext, cancel := context.WithTimeout(ctx, defaultTimeout)
		defer cancel()
		switch token, err := s.Tokens.Get(readContext, id); {
		case errors.Is(err, tokens.ErrNotFound):
			writeUnauthorized(writer)
		case err != nil:
			writeProblem(writer, http.StatusServiceUnavailable, "the request had no effect, because its token could not be read: "+err.Error())
		default:
			recordCaller(ctx, id, token.Scope)
			next.ServeHTTP(writer, request.WithContext(context.WithValue(ctx, scopedTokenKey{}, &token)))
		}
	})
}
