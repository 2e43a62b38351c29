package message

// AcceptsWitness reports whether a kv.Witness can confirm the reply to an encoded request. Such a request is safe to
// repeat, and its reply need only reflect what was committed when it was sent.
func AcceptsWitness(request []byte) bool {
	return (Type(request[0]) == TypeRead || Type(request[0]) == TypeOpen) && Flags(request[1])&FlagSkipConfirm == 0
}
