package main

// completeGateway adds what the gateway's schema cannot say.
func completeGateway(document object) {
	document["security"] = []object{{"token": []string{}}}
	document["components"].(object)["securitySchemes"] = object{"token": object{"type": "http", "scheme": "bearer"}}

	text := object{"type": "string"}
	xml := object{"application/xml": object{"schema": text}}
	query := func(name string, required bool, description string) object {
		return object{"name": name, "in": "query", "required": required, "description": description, "schema": text}
	}
	failure := object{"description": "The call failed as a whole.", "content": object{"application/json": object{"schema": reference("Error")}}}
	paths := document["paths"].(object)
	paths["/iso20022"] = object{
		"post": object{
			"operationId": "SendSese023", "description": "Takes a sese.023, with or without a head.001, as the member's side. Its TxId is the reference.",
			"parameters":  []object{query("tolerance", false, "How much more a buyer may pay. The default is the gateway's --iso-tolerance, or else none.")},
			"requestBody": object{"required": true, "content": xml},
			"responses": object{
				"200":     object{"description": "A sese.024 that says that the network has saved it.", "content": xml},
				"202":     object{"description": "A sese.024 that says why it waits at the gateway.", "content": xml},
				"422":     object{"description": "A sese.024 that rejects it.", "content": xml},
				"503":     object{"description": "A sese.024 that says why its fate is open. Send the same again.", "content": xml},
				"default": failure,
			},
		},
		"get": object{
			"operationId": "GetAdvice", "description": "Says how a side or a trade stands.",
			"parameters": []object{query("reference", true, "That of the instruction."), query("part", false, "The part of a shaped trade, from 1."), query("header", false, "If it is there, a head.001 comes first.")},
			"responses":  object{"200": object{"description": "A sese.025 once it has settled, and otherwise a sese.024.", "content": xml}, "default": failure},
		},
	}
}
