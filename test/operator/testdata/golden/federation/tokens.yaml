format: 1
tokens:
- name: admin
  role: admin
  sha256: d46d38cbeefd384e72be681101bbbf54740ece911a87a99f8056e91ddb7f3ae4
- name: reader
  role: reader
  sha256: 5537011097a9c009b8b5e5be0872b20d36f4f1cee16dce76e2b5c5216932a04e
