package querynode

import "context"

// followRequiredVersion refuses the query nodes that the cluster no longer supports, and fails if this is one of them.
func (n *node) followRequiredVersion(ctx context.Context) error {
	for supportContext := n.control.GetSupportContext(); ; {
		settings, changed := n.control.GetSettingsCache().WatchSettings()
		if err := n.peers.RequireVersion(settings.GetVersions().Required); err != nil {
			return err
		}
		select {
		case <-changed:
		case <-supportContext.Done():
			return context.Cause(supportContext)
		case <-ctx.Done():
			return nil
		}
	}
}
