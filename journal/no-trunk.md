# No trunk
