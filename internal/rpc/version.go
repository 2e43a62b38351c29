package rpc

import (
	"cmp"
	"context"
	"fmt"

	"github.com/baltra/baltradb/internal/clusterconfig"
)

// versionRange holds the cluster versions at which one side of a connection can run. Releases below clusterconfig.BaseVersion
// send only Min.
type versionRange struct {
	Min clusterconfig.Version `json:"version"`
	Max clusterconfig.Version `json:"max_version"`
}

func (e *Endpoint) getVersionRange() versionRange {
	e.mutex.RLock()
	defer e.mutex.RUnlock()
	return versionRange{Min: max(e.requiredVersion, clusterconfig.BaseVersion), Max: e.config.MaxVersion}
}

// GetMaxVersion returns Config.MaxVersion.
func (e *Endpoint) GetMaxVersion() clusterconfig.Version { return e.config.MaxVersion }

// checkVersionRange tests MinPeerVersion apart from the local range, because a node exits if its peer's Min is above its Max.
func (e *Endpoint) checkVersionRange(remote versionRange) error {
	if remoteMax := max(remote.Min, remote.Max); remoteMax < clusterconfig.MinPeerVersion {
		err := fmt.Errorf("the nodes share no cluster version: a binary of version %d cannot run beside one of version %d; stop all nodes to upgrade them",
			remoteMax, e.config.MaxVersion)
		e.oldBinaryLog.Do(func() { e.config.Logger.Error("refusing the connections of another node", "error", err) })
		return err
	}
	if local := e.getVersionRange(); max(local.Min, remote.Min) > min(local.Max, remote.Max) {
		return fmt.Errorf("the nodes share no cluster version: one runs at %d to %d, and the other at %d to %d",
			local.Min, local.Max, remote.Min, remote.Max)
	}
	return nil
}

// RequireVersion closes and from now on refuses the connections with nodes that do not support version. It fails if this
// node is one of them.
func (e *Endpoint) RequireVersion(version clusterconfig.Version) error {
	if err := e.checkSupport(version); err != nil {
		return err
	}
	e.mutex.Lock()
	e.requiredVersion = max(e.requiredVersion, version)
	e.mutex.Unlock()
	for _, connection := range e.listConnections() {
		connection.closeIfOutdated()
	}
	return nil
}

func (e *Endpoint) checkSupport(requiredVersion clusterconfig.Version) error {
	err := clusterconfig.CheckSupport(e.config.MaxVersion, requiredVersion)
	if err != nil {
		e.endSupport(err)
	}
	return err
}

// GetSupportContext returns a context that is canceled with clusterconfig.ErrBinaryTooOld once the cluster requires a version
// above Config.MaxVersion. The node should then exit. The other cause is ErrNodeLost.
func (e *Endpoint) GetSupportContext() context.Context { return e.supportContext }

// setRemoteVersions checks the range again, because RequireVersion skips a connection during its handshake.
func (c *connection) setRemoteVersions(remote versionRange) {
	c.remoteVersions.Store(&remote)
	c.closeIfOutdated()
}

func (c *connection) closeIfOutdated() {
	if remote := c.remoteVersions.Load(); remote != nil {
		if err := cmp.Or(c.endpoint.checkVersionRange(*remote), c.endpoint.checkNotLost(c.getRemoteNodeID())); err != nil {
			c.close(err)
		}
	}
}
