package pgimport

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strings"

	pgquery "github.com/pganalyze/pg_query_go/v6"
)

// A schema holds the statements of pg_dump in three phases, each in pg_dump's order.
type schema struct {
	// beforeRows includes primary keys and indexes, so that no statement rewrites a loaded table.
	beforeRows []string
	// afterRows would reject or change the copied rows, or depends on a statement that would.
	afterRows []string
	// afterVerification can hide rows from the owner.
	afterVerification []string
	// functions replaces each function of beforeRows by itself.
	functions []string
}

// dumpSchema runs pg_dump in the exported snapshot of source.
func dumpSchema(ctx context.Context, job Job, source *source, options Options) (schema, error) {
	uri, password := job.splitSource()
	arguments := []string{
		"--section=pre-data", "--section=post-data", "--no-tablespaces", "--no-publications", "--no-subscriptions", "--no-password",
		"--encoding=UTF8", "--snapshot=" + source.SnapshotID, "--dbname=" + uri,
	}
	for _, extension := range options.ExcludedExtensions {
		arguments = append(arguments, "--exclude-extension="+extension)
	}
	command := exec.CommandContext(ctx, options.DumpProgram, arguments...)
	if password != "" {
		command.Env = append(os.Environ(), "PGPASSWORD="+password)
	}
	var standardError bytes.Buffer
	command.Stderr = &standardError
	script, err := command.Output()
	if err != nil {
		return schema{}, fmt.Errorf("%s: %w: %s", options.DumpProgram, err, bytes.TrimSpace(standardError.Bytes()))
	}
	return parseSchema(string(script), source.listOwnerAliases())
}

var (
	restrictPattern   = regexp.MustCompile(`(?m)^\\restrict (\w+)$`)
	commentsPattern   = regexp.MustCompile(`^(\s|--.*)*`)
	identifierPattern = regexp.MustCompile(`^("([^"]|"")*"|[^\s,;]+)`)
)

// parseSchema splits a script of pg_dump, and replaces each role of ownerAliases by the target's owner.
func parseSchema(script string, ownerAliases []string) (parsed schema, _ error) {
	// The key of these psql commands is random, so no other text contains them.
	if match := restrictPattern.FindStringSubmatch(script); match != nil {
		script = strings.NewReplacer(match[0], "", `\unrestrict `+match[1], "").Replace(script)
	}
	tree, err := pgquery.Parse(script)
	if err != nil {
		return parsed, fmt.Errorf("parsing the output of pg_dump: %w", err)
	}
	for _, statement := range tree.Stmts {
		start := statement.StmtLocation
		text := script[start : start+statement.StmtLen]
		phase, roles := parsed.classifyStatement(statement.Stmt)
		for _, role := range slices.Backward(roles) {
			if slices.Contains(ownerAliases, role.GetRolename()) {
				offset := role.Location - start
				text = text[:offset] + "SESSION_USER" + identifierPattern.ReplaceAllString(text[offset:], "")
			}
		}
		text = commentsPattern.ReplaceAllString(text, "")
		// pg_dump changes the session's user to record a grantor, which only a superuser may do.
		if setting := statement.Stmt.GetVariableSetStmt(); setting.GetName() == "session_authorization" {
			phase, text = &parsed.afterVerification, "RESET ROLE"
			if len(setting.Args) > 0 && !slices.Contains(ownerAliases, setting.Args[0].GetAConst().GetSval().GetSval()) {
				text = "SET ROLE " + quoteIdentifier(setting.Args[0].GetAConst().GetSval().GetSval())
			}
		}
		*phase = append(*phase, text)
		if statement.Stmt.GetCreateFunctionStmt() != nil {
			parsed.functions = append(parsed.functions, "CREATE OR REPLACE"+strings.TrimPrefix(strings.TrimPrefix(text, "CREATE"), " OR REPLACE"))
		}
	}
	return parsed, nil
}

// classifyStatement returns the phase of statement, and the roles that it names in the order of their locations.
func (s *schema) classifyStatement(statement *pgquery.Node) (phase *[]string, roles []*pgquery.RoleSpec) {
	switch node := statement.Node.(type) {
	case *pgquery.Node_CreateTrigStmt, *pgquery.Node_RefreshMatViewStmt, *pgquery.Node_CommentStmt, *pgquery.Node_AlterDomainStmt:
		return &s.afterRows, nil
	case *pgquery.Node_CreatePolicyStmt:
		return &s.beforeRows, listRoles(node.CreatePolicyStmt.Roles)
	case *pgquery.Node_AlterOwnerStmt:
		return &s.afterVerification, []*pgquery.RoleSpec{node.AlterOwnerStmt.Newowner}
	case *pgquery.Node_GrantStmt:
		return &s.afterVerification, listRoles(node.GrantStmt.Grantees)
	case *pgquery.Node_AlterDefaultPrivilegesStmt:
		for _, option := range node.AlterDefaultPrivilegesStmt.Options {
			roles = append(roles, listRoles(option.GetDefElem().GetArg().GetList().GetItems())...)
		}
		return &s.afterVerification, append(roles, listRoles(node.AlterDefaultPrivilegesStmt.Action.Grantees)...)
	case *pgquery.Node_AlterTableStmt:
		// pg_dump writes one command per statement.
		switch command := node.AlterTableStmt.Cmds[0].GetAlterTableCmd(); command.Subtype {
		case pgquery.AlterTableType_AT_ChangeOwner:
			return &s.afterVerification, []*pgquery.RoleSpec{command.Newowner}
		case pgquery.AlterTableType_AT_EnableRowSecurity:
			return &s.afterVerification, nil
		case pgquery.AlterTableType_AT_DisableTrig, pgquery.AlterTableType_AT_EnableAlwaysTrig, pgquery.AlterTableType_AT_EnableReplicaTrig:
			return &s.afterRows, nil
		case pgquery.AlterTableType_AT_AddConstraint:
			if kind := command.Def.GetConstraint().Contype; kind == pgquery.ConstrType_CONSTR_FOREIGN || kind == pgquery.ConstrType_CONSTR_CHECK {
				return &s.afterRows, nil
			}
		}
	}
	return &s.beforeRows, nil
}

func listRoles(nodes []*pgquery.Node) (roles []*pgquery.RoleSpec) {
	for _, node := range nodes {
		if role := node.GetRoleSpec(); role != nil {
			roles = append(roles, role)
		}
	}
	return roles
}
