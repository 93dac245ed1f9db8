version: v2
lint:
  use: [STANDARD]
breaking:
  use: [FILE]
  # .ci/set-module changes it.
  except: [FILE_SAME_GO_PACKAGE]
