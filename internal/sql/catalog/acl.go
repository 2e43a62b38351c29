package catalog

import (
	"cmp"
	"iter"
	"slices"
	"strings"
)

// Privileges is a set of privileges. Its bits are stored.
type Privileges uint32

// The privileges, in the order of privilegeLetters and PrivilegeNames.
const (
	PrivilegeInsert Privileges = 1 << iota
	PrivilegeSelect
	PrivilegeUpdate
	PrivilegeDelete
	PrivilegeTruncate
	PrivilegeReferences
	PrivilegeTrigger
	PrivilegeExecute
	PrivilegeUsage
	PrivilegeCreate
	PrivilegeTemporary
	PrivilegeConnect
	PrivilegeSet
	PrivilegeAlterSystem
	PrivilegeMaintain
)

const privilegeLetters = "arwdDxtXUCTcsAm"

// PrivilegeNames holds the keyword of each bit of Privileges.
var PrivilegeNames = []string{
	"INSERT", "SELECT", "UPDATE", "DELETE", "TRUNCATE", "REFERENCES", "TRIGGER", "EXECUTE", "USAGE", "CREATE", "TEMPORARY", "CONNECT",
	"SET", "ALTER SYSTEM", "MAINTAIN",
}

// IterateNames yields each privilege of p with its keyword.
func (p Privileges) IterateNames() iter.Seq2[Privileges, string] {
	return func(yield func(Privileges, string) bool) {
		for bit, name := range PrivilegeNames {
			if p&(1<<bit) != 0 && !yield(1<<bit, name) {
				return
			}
		}
	}
}

// ACLKind is the object type code of the function acldefault. It is stored.
type ACLKind byte

// The kinds of the objects that a database can hold.
const (
	ACLColumn   ACLKind = 'c'
	ACLDatabase ACLKind = 'd'
	ACLFunction ACLKind = 'f'
	ACLSchema   ACLKind = 'n'
	ACLSequence ACLKind = 's'
	ACLTable    ACLKind = 'r'
	ACLType     ACLKind = 'T'
)

// aclKinds gives, as privilegeLetters, the privileges that exist for each kind, and those that PUBLIC has on a new object.
var aclKinds = map[ACLKind]struct{ all, public string }{
	ACLColumn: {"arwx", ""}, ACLDatabase: {"CTc", "Tc"}, ACLFunction: {"X", "X"}, ACLSchema: {"UC", ""}, ACLSequence: {"rwU", ""},
	ACLTable: {"arwdDxtm", ""}, ACLType: {"U", "U"},
	'l': {"U", "U"}, 'L': {"rw", ""}, 'p': {"sA", ""}, 't': {"C", ""}, 'F': {"U", ""}, 'S': {"U", ""},
}

func parsePrivilegeLetters(letters string) (privileges Privileges) {
	for _, letter := range letters {
		privileges |= 1 << strings.IndexRune(privilegeLetters, letter)
	}
	return privileges
}

// GetPrivileges returns the meaning of ALL PRIVILEGES, or zero if k is no kind.
func (k ACLKind) GetPrivileges() Privileges { return parsePrivilegeLetters(aclKinds[k].all) }

func (k ACLKind) getPublicPrivileges() Privileges { return parsePrivilegeLetters(aclKinds[k].public) }

// MakeInitialACL returns the privileges of an object for which none are stored.
func (k ACLKind) MakeInitialACL(owner OID) ACL {
	if k == ACLColumn {
		return nil
	}
	return ACL{}.Grant(ACLItem{Grantee: PublicRoleOID, Grantor: owner, Privileges: k.getPublicPrivileges()}).
		Grant(ACLItem{Grantee: owner, Grantor: owner, Privileges: k.GetPrivileges()})
}

// ACLItem holds what one role has granted to another. In an ACL, GrantOptions is a subset of Privileges, which is not empty.
type ACLItem struct {
	Grantee, Grantor         OID
	Privileges, GrantOptions Privileges
}

// FormatPrivileges returns the middle part of the item's text.
func (i ACLItem) FormatPrivileges() string {
	var text []byte
	for bit, letter := range []byte(privilegeLetters) {
		if i.Privileges&(1<<bit) != 0 {
			text = append(text, letter)
		}
		if i.GrantOptions&(1<<bit) != 0 {
			text = append(text, '*')
		}
	}
	return string(text)
}

// ParsePrivileges is the inverse of FormatPrivileges. It reports whether text is valid.
func (i *ACLItem) ParsePrivileges(text string) bool {
	var last Privileges
	for _, letter := range text {
		if letter == '*' {
			i.GrantOptions |= last
		} else if !strings.ContainsRune(privilegeLetters, letter) {
			return false
		} else {
			last = parsePrivilegeLetters(string(letter))
			i.Privileges |= last
		}
	}
	return true
}

func compareRoles(a, b ACLItem) int {
	return cmp.Or(cmp.Compare(a.Grantee, b.Grantee), cmp.Compare(a.Grantor, b.Grantor))
}

// ACL is an immutable access control list.
type ACL []ACLItem

// Grant returns the list with the privileges and grant options of change.
func (a ACL) Grant(change ACLItem) ACL {
	return a.updateItem(change, func(item *ACLItem) {
		item.Privileges |= change.Privileges
		item.GrantOptions |= change.GrantOptions
	})
}

// Revoke returns the list without the privileges and grant options of change.
func (a ACL) Revoke(change ACLItem) ACL {
	return a.updateItem(change, func(item *ACLItem) {
		item.Privileges &^= change.Privileges
		item.GrantOptions &^= change.Privileges | change.GrantOptions
	})
}

func (a ACL) updateItem(roles ACLItem, update func(*ACLItem)) ACL {
	updated := append(slices.Clone(a), ACLItem{Grantee: roles.Grantee, Grantor: roles.Grantor})
	update(&updated[slices.IndexFunc(updated, func(item ACLItem) bool { return compareRoles(item, roles) == 0 })])
	return slices.DeleteFunc(updated, func(item ACLItem) bool { return item.Privileges == 0 })
}

func (a ACL) sortByRoles() ACL { return slices.SortedFunc(slices.Values(a), compareRoles) }

// SumItems returns the privileges and grant options of grantees, from any grantor.
func (a ACL) SumItems(grantees ...OID) (sum ACLItem) {
	for _, item := range a {
		if slices.Contains(grantees, item.Grantee) {
			sum.Privileges, sum.GrantOptions = sum.Privileges|item.Privileges, sum.GrantOptions|item.GrantOptions
		}
	}
	return sum
}

func (a ACL) replaceRole(oldOID, newOID OID) (replaced ACL) {
	for _, item := range a {
		for _, oid := range []*OID{&item.Grantee, &item.Grantor} {
			if *oid == oldOID {
				*oid = newOID
			}
		}
		replaced = replaced.Grant(item)
	}
	return replaced
}
