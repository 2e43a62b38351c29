package transaction

import (
	"github.com/baltra/baltradb/internal/sql/exec"
	"github.com/baltra/baltradb/internal/sql/settings"
)

// EnterRestrictedMode implements exec.Identity.
func (s *SessionState) EnterRestrictedMode(mode *exec.RestrictedMode) (restore func()) {
	// DDL can have replaced the environment's search path.
	outer, outerPath := s.current, s.environment.SearchPath
	s.applyIdentity(stateVersion{settings: mode.Settings, sessionSettings: mode.Settings, definerOID: mode.OwnerOID, restrictedMode: mode})
	return func() {
		s.applyIdentity(outer)
		s.environment.SearchPath = outerPath
	}
}

// ReplaceSettings implements exec.Identity.
func (s *SessionState) ReplaceSettings(values *settings.Values) {
	replaced := s.current
	replaced.settings = values
	s.applyIdentity(replaced)
	s.applyLockTimeout()
}

// IsRestricted implements exec.Identity.
func (s *SessionState) IsRestricted() bool { return s.current.restrictedMode != nil }

// applyIdentity takes the settings and the role of source. Unlike applyState, it keeps the environment's catalog.
func (s *SessionState) applyIdentity(source stateVersion) {
	for _, state := range [...]*stateVersion{&s.current, &s.applied.state} {
		state.settings, state.sessionSettings = source.settings, source.sessionSettings
		state.definerOID, state.restrictedMode = source.definerOID, source.restrictedMode
	}
	s.applySettings()
	s.applyAccess()
	s.applySearchPath()
}
