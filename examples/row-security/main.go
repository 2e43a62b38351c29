// The example signs up two users, who each write notes, and prints what every role can read.
package main

import (
	"context"
	"encoding/json"
	"fmt"
	"log"
	"os"

	"github.com/jackc/pgx/v5"
)

// claims is the result of verifying a request's token.
type claims map[string]string

// runRequest returns the one value of a query. A batch is one transaction, so the identity ends with it.
func runRequest(connection *pgx.Conn, caller claims, query string, arguments ...any) (value string) {
	var batch pgx.Batch
	encoded, _ := json.Marshal(caller) // It has only strings.
	batch.Queue("SELECT set_config('role', $1, true), set_config('request.jwt.claims', $2, true)", caller["role"], string(encoded))
	batch.Queue(query, arguments...).QueryRow(func(row pgx.Row) error { return row.Scan(&value) })
	if err := connection.SendBatch(context.Background(), &batch).Close(); err != nil {
		log.Fatal(err)
	}
	return value
}

func main() {
	connection, err := pgx.Connect(context.Background(), os.Getenv("DATABASE_URL"))
	if err != nil {
		log.Fatal(err)
	}
	const listNotes = "SELECT string_agg(body, ', ' ORDER BY id) FROM notes"
	service := claims{"role": "service_role"}
	for _, name := range []string{"Ada", "Bo"} {
		user := claims{"role": "authenticated", "sub": runRequest(connection, service, "INSERT INTO auth.users DEFAULT VALUES RETURNING id::text")}
		runRequest(connection, user, "INSERT INTO notes (body) VALUES ($1) RETURNING body", name+"'s draft")
		runRequest(connection, user, "INSERT INTO notes (body, is_public) VALUES ($1, true) RETURNING body", name+"'s post")
		fmt.Println(name, "reads:", runRequest(connection, user, listNotes))
	}
	fmt.Println("A visitor reads:", runRequest(connection, claims{"role": "anon"}, listNotes))
	fmt.Println("The service reads:", runRequest(connection, service, listNotes))
}
