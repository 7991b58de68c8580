package main

import (
	"encoding/json"
	"fmt"
	"iter"
	"os"
	"regexp"
	"strings"
	"text/tabwriter"
	"unicode"

	"github.com/spf13/cobra"

	"accord.example/boreal/client"
)

// A sheet lines up columns.
type sheet struct{ *tabwriter.Writer }

func (d *desk) sheet() sheet { return sheet{tabwriter.NewWriter(d.out, 0, 0, 2, ' ', 0)} }

func (s sheet) row(cells ...any) {
	texts := make([]string, len(cells))
	for i, cell := range cells {
		if texts[i] = printable(fmt.Sprint(cell)); texts[i] == "" {
			texts[i] = "-"
		}
	}
	fmt.Fprintln(s, strings.Join(texts, "\t"))
}

func (s sheet) head(columns string) { fmt.Fprintln(s, strings.ReplaceAll(columns, "|", "\t")) }

// printable keeps others' words, such as a partner's reason for a motion, from
// steering the terminal.
func printable(text string) string {
	return strings.Map(func(r rune) rune {
		if unicode.IsPrint(r) {
			return r
		}
		return unicode.ReplacementChar
	}, text)
}

// rawControls are those that JSON may leave unescaped, and that a terminal would obey.
var rawControls = regexp.MustCompile(`[\x7f-\x9f]`)

func (d *desk) printJSON(value any) error {
	text, err := json.Marshal(value)
	if err == nil {
		escape := func(control string) string { return fmt.Sprintf(`\u%04x`, []rune(control)[0]) }
		_, err = fmt.Fprintln(d.out, rawControls.ReplaceAllStringFunc(string(text), escape))
	}
	return err
}

// showRows prints items as a table under columns, or as JSON.
func showRows[T any](d *desk, columns string, cells func(T) []any, items ...T) error {
	if d.asJSON {
		for _, item := range items {
			if err := d.printJSON(item); err != nil {
				return err
			}
		}
		return nil
	}
	s := d.sheet()
	s.head(columns)
	for _, item := range items {
		s.row(cells(item)...)
	}
	return s.Flush()
}

// A rowLimit is the flag that keeps a list short.
type rowLimit int

func (l *rowLimit) addTo(cmd *cobra.Command) {
	cmd.Flags().IntVar((*int)(l), "limit", 50, "show at most this many; 0 shows all")
}

// paging asks for one more than will be shown, which tells if there are more.
func (l rowLimit) paging() client.Paging {
	if l <= 0 {
		return client.Paging{}
	}
	return client.Paging{Limit: min(int(l)+1, client.MaxPage)}
}

// showList is showRows for a list that has pages.
func showList[T any](d *desk, columns string, cells func(T) []any, limit rowLimit, list iter.Seq2[T, error]) error {
	var items []T
	more := false
	for item, err := range list {
		if err != nil {
			return err
		}
		if more = limit > 0 && len(items) == int(limit); more {
			break
		}
		items = append(items, item)
		d.patience.Reset(d.timeout)
	}
	err := showRows(d, columns, cells, items...)
	if more {
		fmt.Fprintln(os.Stderr, "There are more; --limit 0 shows all.")
	}
	return err
}

// showNumbers writes rising numbers with their runs joined, as in "0-11,40",
// or else the word for none.
func showNumbers(numbers []int, none string) string {
	var runs []string
	for i := 0; i < len(numbers); i++ {
		first := numbers[i]
		for i+1 < len(numbers) && numbers[i+1] == numbers[i]+1 {
			i++
		}
		if numbers[i] == first {
			runs = append(runs, fmt.Sprint(first))
		} else {
			runs = append(runs, fmt.Sprintf("%d-%d", first, numbers[i]))
		}
	}
	if runs == nil {
		return none
	}
	return strings.Join(runs, ",")
}

func showNations(nations []int, names []string) string {
	named := make([]string, len(nations))
	for i, nation := range nations {
		named[i] = names[nation]
	}
	return strings.Join(named, ", ")
}

func wordIf(condition bool, word string) string {
	if condition {
		return word
	}
	return ""
}
