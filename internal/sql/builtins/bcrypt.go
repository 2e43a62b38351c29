package builtins

import (
	"encoding/base64"
	"fmt"
	"regexp"
	"strconv"

	"golang.org/x/crypto/blowfish" //nolint:staticcheck // bcrypt is defined on this cipher.

	"github.com/baltra/baltradb/internal/sqlstate"
)

// golang.org/x/crypto/bcrypt neither accepts a salt nor can be interrupted, so the key schedule is driven here.

const (
	bcryptSaltSize       = 16
	minBcryptCost        = 4
	maxBcryptCost        = 31
	bcryptStepsPerRound  = 500
	bcryptPlaintext      = "OrpheanBeholderScryDoubt"
	bcryptEncryptedCount = 64
)

var (
	bcryptEncoding = base64.NewEncoding("./ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789").
			WithPadding(base64.NoPadding)
	bcryptSettingPattern = regexp.MustCompile(`^(\$2a\$(\d\d)\$)([./A-Za-z0-9]{22})`)
)

func generateSalt(ctx *Context, algorithm string, cost int) (string, error) {
	switch {
	case algorithm != "bf":
		return "", sqlstate.Unsupportedf(`gen_salt algorithm "%s"`, algorithm).WithHint(`Use "bf".`)
	case cost < minBcryptCost || cost > maxBcryptCost:
		return "", sqlstate.Errorf(sqlstate.InvalidParameterValue, "gen_salt: Incorrect number of rounds")
	}
	return fmt.Sprintf("$2a$%02d$%s", cost, bcryptEncoding.EncodeToString(ctx.drawRepeatableBytes(bcryptSaltSize))), nil
}

// hashPassword is crypt. setting is a result of generateSalt or of an earlier call.
func hashPassword(ctx *Context, password, setting string) (string, error) {
	match := bcryptSettingPattern.FindStringSubmatch(setting)
	if match == nil {
		return "", sqlstate.Unsupportedf(`a crypt salt that does not come from gen_salt('bf')`)
	}
	cost, _ := strconv.Atoi(match[2]) // The pattern admits only numbers.
	salt, err := bcryptEncoding.DecodeString(match[3])
	if err != nil || cost < minBcryptCost || cost > maxBcryptCost {
		return "", sqlstate.Errorf(sqlstate.InvalidParameterValue, "invalid salt")
	}
	key := []byte(password + "\x00")
	cipher, err := blowfish.NewSaltedCipher(key, salt)
	for round := 0; round < 1<<cost && err == nil; round++ {
		blowfish.ExpandKey(key, cipher)
		blowfish.ExpandKey(salt, cipher)
		err = ctx.Meter.Step(bcryptStepsPerRound)
	}
	if err != nil {
		return "", err
	}
	digest := []byte(bcryptPlaintext)
	for i := range bcryptEncryptedCount * len(digest) / blowfish.BlockSize {
		block := digest[i*blowfish.BlockSize%len(digest):]
		cipher.Encrypt(block, block)
	}
	return match[1] + bcryptEncoding.EncodeToString(salt) + bcryptEncoding.EncodeToString(digest[:len(digest)-1]), nil
}
