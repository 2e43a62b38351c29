package tokens

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/storage/storagetest"
)

func TestOnlyGeneratedSecretsAreAuthentic(t *testing.T) {
	store := NewStore(storagetest.NewCluster(t), []byte("key"))
	token, secret, err := store.Create(t.Context(), Token{})
	require.NoError(t, err)
	id, isAuthentic := store.DeriveID(secret)
	require.True(t, isAuthentic)
	require.Equal(t, token.ID, id)
	for _, invalid := range []string{"", secretPrefix, token.ID, secret[1:], secret[:len(secret)-1], secret + "_", NewStore(nil, []byte("other")).makeSecret("text")} {
		_, isAuthentic := store.DeriveID(invalid)
		require.False(t, isAuthentic, invalid)
	}
}

func TestListReturnsEveryTokenOnce(t *testing.T) {
	store := NewStore(storagetest.NewCluster(t), nil)
	var expected, listed []string
	for range 7 {
		token, _, err := store.Create(t.Context(), Token{})
		require.NoError(t, err)
		expected = append(expected, token.ID)
	}
	require.NoError(t, store.Revoke(t.Context(), expected[0]))
	for afterID := ""; ; afterID = listed[len(listed)-1] {
		page, err := store.List(t.Context(), afterID, 4)
		require.NoError(t, err)
		if len(page) == 0 {
			break
		}
		for _, token := range page {
			listed = append(listed, token.ID)
		}
	}
	require.Equal(t, slices.Sorted(slices.Values(expected[1:])), listed)
}

func TestConcurrentReservationsStayWithinTheLimit(t *testing.T) {
	store := NewStore(storagetest.NewCluster(t), nil)
	token, _, err := store.Create(t.Context(), Token{})
	require.NoError(t, err)
	var reservedCount atomic.Int64
	var requests sync.WaitGroup
	for index := range MaxCloneCount + 5 {
		requests.Go(func() {
			if _, err := store.ReserveClone(t.Context(), token.ID, fmt.Sprint("clone-", index)); !errors.Is(err, ErrTooManyClones) {
				assert.NoError(t, err)
				reservedCount.Add(1)
			}
		})
	}
	requests.Wait()
	require.EqualValues(t, MaxCloneCount, reservedCount.Load())
	token, err = store.Get(t.Context(), token.ID)
	require.NoError(t, err)
	_, isFound := token.FindDatabase(token.Clones[0].Name)
	require.False(t, isFound, "a reservation authorizes nothing")
}

func TestDeletedCloneDoesNotCountTowardTheLimit(t *testing.T) {
	ctx, cluster := t.Context(), storagetest.NewCluster(t)
	store := NewStore(cluster, nil)
	token, _, err := store.Create(ctx, Token{})
	require.NoError(t, err)
	createClone := func(name string) error {
		reservationID, err := store.ReserveClone(ctx, token.ID, name)
		if err != nil {
			return err
		}
		header, err := cluster.CreateDatabaseFrom(ctx, name, kv.Header{}, nil)
		require.NoError(t, err)
		return store.ConfirmClone(ctx, token.ID, reservationID, header.GetCreationVersion())
	}
	for index := range MaxCloneCount {
		require.NoError(t, createClone(fmt.Sprint("clone-", index)))
	}
	require.ErrorIs(t, createClone("excess"), ErrTooManyClones)
	require.NoError(t, cluster.DeleteDatabase(ctx, "clone-0"))
	require.NoError(t, createClone("replacement"))
	require.ErrorIs(t, createClone("excess"), ErrTooManyClones)
}
