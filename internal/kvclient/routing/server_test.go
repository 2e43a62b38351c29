package routing

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/kv"
)

func TestLeaderAcceptsEitherConfirmingVoter(t *testing.T) {
	preferred := kv.ConfirmingVoter{NodeID: 2, Term: 5, Alternate: kv.AlternateVoter{NodeID: 3}}
	alternate := preferred.SwapAlternate()
	for name, test := range map[string]struct {
		askedVoter kv.ConfirmingVoter
		expected   replyFlags
	}{
		"preferred":           {preferred, needsConfirmation},
		"alternate":           {alternate, needsConfirmation},
		"earlier term":        {kv.ConfirmingVoter{NodeID: 3, Term: 4}, hasVoter},
		"another boot":        {kv.ConfirmingVoter{NodeID: 3, Term: 5, BootID: 1}, hasVoter},
		"only one":            {kv.ConfirmingVoter{NodeID: 3, Term: 5}, needsConfirmation | hasVoter},
		"removed alternate":   {kv.ConfirmingVoter{NodeID: 2, Term: 5, Alternate: kv.AlternateVoter{NodeID: 4}}, hasVoter},
		"restarted alternate": {kv.ConfirmingVoter{NodeID: 2, Term: 5, Alternate: kv.AlternateVoter{NodeID: 3, BootID: 1}}, hasVoter},
		"none":                {kv.ConfirmingVoter{}, hasVoter},
	} {
		t.Run(name, func(t *testing.T) {
			replier := &flagRecorder{}
			server := &Server{router: NewRouterWithConfig(Config{Runtime: &manualRuntime{}}), node: &fixedNode{}}
			sender := &responder{server: server, replier: replier, askedVoter: test.askedVoter}
			isDelegated := sender.DelegateConfirmation(alternate) || sender.DelegateConfirmation(preferred)
			sender.Reply(nil, false)
			require.Equal(t, []replyFlags{test.expected}, replier.flags)
			require.Equal(t, test.expected&needsConfirmation != 0, isDelegated)
		})
	}
}
