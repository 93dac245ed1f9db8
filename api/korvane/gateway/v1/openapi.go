// Package gatewayv1 has the messages of the API that korvane gateway serves. docs/members/GATEWAY.md describes it.
package gatewayv1

import _ "embed"

// OpenAPI describes the API's JSON form.
//
//go:embed openapi.json
var OpenAPI []byte
