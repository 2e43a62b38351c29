package tenant

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/xdg-go/scram"

	"github.com/baltra/baltradb/internal/sqlstate"
)

func mustMakeVerifier(t testing.TB, password string) []byte {
	verifier, err := MakeVerifier(password, DefaultIterationCount)
	require.NoError(t, err)
	return verifier
}

// runConversation returns the salt and iteration count that the client saw, and the outcome.
func runConversation(t *testing.T, name string, verifier []byte, password string) (string, error) {
	client, err := scram.SHA256.NewClient("", password, "")
	require.NoError(t, err)
	clientSide := client.NewConversation()
	serverSide, err := NewAuthenticator([]byte("secret"), Options{}).StartConversation(name, verifier, nil)
	require.NoError(t, err)

	clientFirst, err := clientSide.Step("")
	require.NoError(t, err)
	serverFirst, err := serverSide.RespondToFirst([]byte(clientFirst))
	require.NoError(t, err)
	_, keyFactors, _ := strings.Cut(string(serverFirst), ",")
	clientFinal, err := clientSide.Step(string(serverFirst))
	require.NoError(t, err)
	serverFinal, err := serverSide.RespondToFinal([]byte(clientFinal))
	if err == nil {
		_, err = clientSide.Step(string(serverFinal))
	}
	return keyFactors, err
}

func TestConversationAcceptsCorrectPassword(t *testing.T) {
	for _, password := range []string{"correct", "pässwörd", "soft\u00adhyphen"} {
		_, err := runConversation(t, "shop", mustMakeVerifier(t, password), password)
		require.NoError(t, err, password)
	}
}

func TestMissingDatabaseIsIndistinguishableFromWrongPassword(t *testing.T) {
	existingFactors, existingError := runConversation(t, "shop", mustMakeVerifier(t, "correct"), "wrong")
	missingFactors, missingError := runConversation(t, "shop", nil, "wrong")
	require.True(t, sqlstate.HasCode(existingError, sqlstate.InvalidPassword))
	require.Equal(t, existingError, missingError)
	require.Len(t, missingFactors, len(existingFactors))
	require.True(t, strings.HasSuffix(missingFactors, ",i=4096"))

	repeatedFactors, _ := runConversation(t, "shop", nil, "wrong")
	require.Equal(t, missingFactors, repeatedFactors)
	otherFactors, _ := runConversation(t, "blog", nil, "wrong")
	require.NotEqual(t, missingFactors, otherFactors)
}

func TestMalformedFirstMessageIsProtocolViolation(t *testing.T) {
	for _, message := range []string{"", "n", "n,,", "p=tls-unique,,n=,r=abc", "\x00\xff,,,,"} {
		conversation, err := NewAuthenticator(nil, Options{}).StartConversation("shop", nil, nil)
		require.NoError(t, err)
		_, err = conversation.RespondToFirst([]byte(message))
		require.True(t, sqlstate.HasCode(err, sqlstate.ProtocolViolation), "message %q: %v", message, err)
	}
}

func TestCheckPasswordFollowsPasswordChange(t *testing.T) {
	authenticator := NewAuthenticator([]byte("secret"), Options{})
	oldVerifier, newVerifier := mustMakeVerifier(t, "old"), mustMakeVerifier(t, "new\x07")
	expectedError := NewLoginError("shop")
	for range 2 {
		require.NoError(t, authenticator.CheckPassword(t.Context(), "shop", oldVerifier, "old"))
		require.NoError(t, authenticator.CheckPassword(t.Context(), "shop", newVerifier, "new\x07"))
		require.Equal(t, expectedError, authenticator.CheckPassword(t.Context(), "shop", newVerifier, "old"))
		require.Equal(t, expectedError, authenticator.CheckPassword(t.Context(), "shop", nil, "old"))
	}
}

func TestUnknownVerifierFormatIsRejected(t *testing.T) {
	verifier := mustMakeVerifier(t, "correct")
	verifier[0]++
	err := NewAuthenticator(nil, Options{}).CheckPassword(t.Context(), "shop", verifier, "correct")
	require.ErrorContains(t, err, "unknown format")
}

func BenchmarkMakeVerifier(b *testing.B) {
	for _, iterationCount := range []int{1, DefaultIterationCount} {
		b.Run(fmt.Sprint(iterationCount), func(b *testing.B) {
			for b.Loop() {
				_, err := MakeVerifier("password", iterationCount)
				require.NoError(b, err)
			}
		})
	}
}
