package main

import (
	"fmt"
	"go/ast"
	"go/constant"
	"reflect"
	"regexp"
	"slices"
	"strings"
	"time"

	"golang.org/x/tools/go/packages"

	"korvane.example/korvane/protocol"
)

func limits(root string) (string, error) {
	core, err := load(root, "protocol")
	if err != nil {
		return "", err
	}
	api, err := load(root, "api")
	if err != nil {
		return "", err
	}
	return `# Limits and defaults

[The commands](COMMANDS.md) give their own defaults, and [another page](../../internal/COSTS.md) says what each message can cost a node.

## A network's rules

The genesis file sets these. [Motions](../operators/GOVERNANCE.md#the-changes) can change most of them.

| rule | default | meaning |
| --- | --- | --- |
` + rules(core) + "\n## Fixed limits of the protocol\n\n" + maxima(core) + "\n## Fixed limits of the API\n\n" + maxima(api), nil
}

// forProgrammers matches a comment's sentence that refers to other code.
var forProgrammers = regexp.MustCompile(` (Read \w+ with )?\[[\w.]+\][^.]*\.`)

// explain returns the comment that names a thing, since one comment may explain several neighbours.
func explain(name string, comments []*ast.CommentGroup) string {
	named := regexp.MustCompile(`\b` + name + `\b`)
	for _, comment := range comments {
		if named.MatchString(comment.Text()) {
			return cell(comment.Text())
		}
	}
	return ""
}

// rules lists the fields of the genesis to which DefaultGenesis gives a number or a word.
func rules(pkg *packages.Package) (rows string) {
	var comments []*ast.CommentGroup
	for _, file := range pkg.Syntax {
		for node := range ast.Preorder(file) {
			if spec, ok := node.(*ast.TypeSpec); ok && spec.Name.Name == "Genesis" {
				for _, field := range spec.Type.(*ast.StructType).Fields.List {
					comments = append(comments, field.Doc)
				}
			}
		}
	}
	defaults := reflect.ValueOf(protocol.DefaultGenesis(""))
	inJSON := map[string]string{}
	for field := range defaults.Type().Fields() {
		name, _, _ := strings.Cut(field.Tag.Get("json"), ",")
		inJSON[field.Name] = "`" + name + "`"
	}
	for field, value := range defaults.Fields() {
		if value.IsZero() || field.Name == "Version" {
			continue
		}
		shown := fmt.Sprint(value)
		if currency, ok := value.Interface().(protocol.Currency); ok {
			shown = currency.Code
		}
		meaning := regexp.MustCompile(`\b[A-Z]\w+`).ReplaceAllStringFunc(forProgrammers.ReplaceAllString(explain(field.Name, comments), ""), func(word string) string {
			if name, isField := inJSON[word]; isField {
				return name
			}
			return word
		})
		rows += fmt.Sprintf("| %s | %s | %s |\n", inJSON[field.Name], grouped(shown), meaning)
	}
	return rows
}

// maxima lists a package's constants whose names begin with Max.
func maxima(pkg *packages.Package) string {
	var rows []string
	for c := range constants(pkg) {
		if !strings.HasPrefix(c.Name(), "Max") || c.Val().Kind() != constant.Int {
			continue
		}
		shown := grouped(c.Val().ExactString())
		if c.Type().String() == "time.Duration" {
			nanoseconds, _ := constant.Int64Val(c.Val())
			shown = time.Duration(nanoseconds).String()
		}
		comments := []*ast.CommentGroup{c.spec.Doc, c.group.Doc}
		for _, spec := range c.group.Specs {
			comments = append(comments, spec.(*ast.ValueSpec).Doc)
		}
		meaning := explain(c.Name(), comments)
		if meaning == "" {
			meaning = cell(c.group.Doc.Text() + c.spec.Doc.Text())
			if aside := cell(c.spec.Comment.Text()); aside != "" {
				meaning = strings.TrimSuffix(meaning, ".") + " (" + aside + ")."
			}
		}
		rows = append(rows, fmt.Sprintf("| `%s` | %s | %s |\n", c.Name(), shown, meaning))
	}
	slices.Sort(rows)
	return "| constant | value | meaning |\n| --- | --- | --- |\n" + strings.Join(rows, "")
}

// grouped puts commas between a number's thousands, and leaves any other text alone.
func grouped(text string) string {
	if len(text) <= 3 || strings.Trim(text, "0123456789") != "" {
		return text
	}
	return grouped(text[:len(text)-3]) + "," + text[len(text)-3:]
}
