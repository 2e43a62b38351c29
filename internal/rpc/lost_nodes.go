package rpc

import (
	"errors"
	"fmt"
	"slices"

	"github.com/baltra/baltradb/internal/clusterconfig"
	"github.com/baltra/baltradb/internal/kv"
)

// ErrNodeLost cancels the support context of a node that must not use its data directory again.
var ErrNodeLost = errors.New("`range recover` has declared this node lost")

// ApplySettings closes and from now on refuses the connections with the nodes that settings exclude, as lost or as too old. It
// fails if this node is one of them.
func (e *Endpoint) ApplySettings(settings clusterconfig.Settings) error {
	state := clusterconfig.RecoveryKey.Get(settings)
	e.mutex.Lock()
	if state.Version > e.recoveryState.Version {
		e.recoveryState = state
	}
	e.mutex.Unlock()
	if e.checkNotLost(e.identity.Load().NodeID) != nil {
		e.endSupport(ErrNodeLost)
		return ErrNodeLost
	}
	return e.RequireVersion(settings.GetVersions().Required)
}

func (e *Endpoint) getRecoveryState() clusterconfig.RecoveryState {
	e.mutex.RLock()
	defer e.mutex.RUnlock()
	return e.recoveryState
}

func (e *Endpoint) checkNotLost(nodeID kv.NodeID) error {
	if slices.Contains(e.getRecoveryState().LostNodeIDs, nodeID) {
		return fmt.Errorf("%w: `range recover` has declared node %d lost", ErrRefused, nodeID)
	}
	return nil
}

// checkSourceNotLost withholds ErrNodeLost from the survivor of a later plan, which has the only current replicas.
func (e *Endpoint) checkSourceNotLost(message hello) error {
	err := e.checkNotLost(message.Source.NodeID)
	if err != nil && message.RecoveryVersion < e.getRecoveryState().Version {
		return ErrNodeLost
	}
	return err
}

// getRemoteNodeID returns zero for a query node, and for a node that was dialed by its address alone.
func (c *connection) getRemoteNodeID() kv.NodeID {
	if c.peer != nil {
		return c.peer.target.NodeID
	}
	return c.sourceNodeID
}
